package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
)

// target is the flags that name a cluster. There is no default, because these commands write to it.
type target struct {
	servers []string
	data    string
}

func (t *target) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&t.servers, "server", nil, "the gateways' `URLs`, separated by commas; the admin token comes from SPUR_TOKEN or --data")
	cmd.Flags().StringVar(&t.data, "data", "", "the data `folder` of a spur up on this machine, for its admin token and its processes")
	_ = cmd.MarkFlagRequired("server") // It fails only for a flag that doesn't exist.
}

func (t *target) token() (string, error) {
	if t.data != "" {
		return local.AdminToken(t.data)
	}
	if token, err := secret.TokenFromEnv("SPUR_TOKEN"); token != "" || err != nil {
		return token, err
	}
	return "", errors.New("set SPUR_TOKEN to the admin token, or give --data")
}

// connect fails soon if no gateway takes the token, where later calls would retry for minutes.
func (t *target) connect(ctx context.Context) (*load.Cluster, error) {
	token, err := t.token()
	if err != nil {
		return nil, err
	}
	cluster, err := load.Connect(t.servers, token)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	_, err = cluster.Status(ctx)
	if err != nil {
		cluster.Close()
		return nil, fmt.Errorf("reaching the cluster as its admin: %w", err)
	}
	return cluster, nil
}

// source is the flag that says what the generator learns from.
type source string

func (s *source) addFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar((*string)(s), "source", "", "the `folder` of real code that the generator learns from (default: Go's own source)")
}

func (s source) learn() (*corpus.Model, error) {
	if s != "" {
		return corpus.Learn(string(s))
	}
	dir, err := corpus.GoSource()
	if err != nil {
		return nil, err
	}
	return corpus.Learn(dir)
}

// onHost gives a command the flags that name a loaded cluster, and runs it there.
func onHost(cmd *cobra.Command, run func(cmd *cobra.Command, host *load.Host, data string) error) *cobra.Command {
	var t target
	var s source
	t.addFlags(cmd)
	s.addFlag(cmd)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := t.connect(cmd.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		model, err := s.learn()
		if err != nil {
			return err
		}
		host, err := load.Open(cmd.Context(), cluster, model)
		if err != nil {
			return err
		}
		return run(cmd, host, t.data)
	}
	return cmd
}

// tokenOf returns a new token that reads as a user.
func (t *target) tokenOf(ctx context.Context, user string) (string, error) {
	cluster, err := t.connect(ctx)
	if err != nil {
		return "", err
	}
	defer cluster.Close()
	return cluster.Token(ctx, user)
}
