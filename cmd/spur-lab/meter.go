package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/bench"
)

func meterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "meter FOLDER",
		Short: "Compare the work that a local cluster counts with the CPU that it uses, on fresh queries from FOLDER/OWNER/NAME",
		Args:  cobra.ExactArgs(1),
	}
	var t target
	var f freshFlags
	t.addFlags(cmd)
	f.add(cmd, 4000)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		server, status, err := t.spur(cmd, bench.Spur{})
		if err != nil {
			return err
		}
		if len(server.Processes) == 0 {
			return errors.New("measuring CPU needs --data")
		}
		list, err := f.orFixed(cmd.Context(), args)
		if err != nil {
			return err
		}
		printSize(cmd, status)
		return bench.Meter(cmd.Context(), server, list, cmd.OutOrStdout())
	}
	return cmd
}
