package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/present"
)

func outlineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "outline FILE [NAME]",
		Short: "List what a file defines, or print one definition",
		Long: `List a file's definitions, with their first and last lines. With NAME, print the
lines of that one. FILE is written as 'spur search' prints it.`,
		Example: `  spur outline acme/shop/cart.py
  spur outline acme/shop/cart.py Cart.total`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		repo, path, err := splitFileName(args[0])
		if err != nil {
			return err
		}
		if *asJSON && len(args) == 2 {
			return errors.New("--json prints the whole outline, so it takes no NAME")
		}
		outline, err := c.Outline(cmd.Context(), repo, path, "")
		switch {
		case err != nil:
			return err
		case len(args) == 2:
			return printSymbol(cmd, c, repo, path, outline, args[1])
		case *asJSON:
			err = printJSON(cmd.OutOrStdout(), outline)
		default:
			err = printOutline(cmd, outline)
		}
		if err == nil && len(outline.Symbols) == 0 {
			notef(cmd.ErrOrStderr(), "no definitions were found in this file")
			return exitNegative
		}
		return err
	})
}

func printOutline(cmd *cobra.Command, outline *api.Outline) error {
	table := newTable(cmd.OutOrStdout())
	for _, symbol := range outline.Symbols {
		table.row(fmt.Sprintf("%d-%d", symbol.Line, symbol.EndLine), symbol.Kind, present.FullName(symbol))
	}
	return table.flush()
}

func printSymbol(cmd *cobra.Command, c *client.Client, repo, path string, outline *api.Outline, name string) error {
	extents := present.Extents(outline, name)
	if len(extents) == 0 {
		notef(cmd.ErrOrStderr(), "the file doesn't define %q; if it uses that name, 'spur definitions' finds where it comes from", name)
		return exitNegative
	}
	out, err := newPrinter(cmd.OutOrStdout(), style{}, "auto")
	if err != nil {
		return err
	}
	for i, extent := range extents {
		if i > 0 {
			fmt.Fprintln(out, "--")
		}
		err := extent.Read(cmd.Context(), c, repo, path, outline.Snapshot, func(number int, text string) bool {
			out.rows("", api.Result{Lines: []api.Line{{Number: number, Text: text}}})
			return true
		})
		if err := errors.Join(err, out.flush()); err != nil {
			return err
		}
	}
	return nil
}

// fileAndLine takes FILE:LINE, also with the colon that follows it in a search's output.
var fileAndLine = regexp.MustCompile(`(?s)^(.*):(\d{1,9}):?$`)

func definitionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "definitions FILE[:LINE] NAME",
		Short: "Find where a name that a file uses is defined",
		Long: `Print the line that defines NAME as it is used at that line, or first used in that
file. If imports and scopes don't settle it, print each candidate, the likeliest first.
FILE is written as 'spur search' prints it, and the exit status is a search's too.`,
		Example: `  spur definitions acme/shop/use.py:2 total
  spur search uses:total repo:acme/shop      # the other way`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		file, click := args[0], api.Click{Name: args[1], TimeoutMS: api.MaxTimeoutMS}
		if click.Name == "" {
			return errors.New("NAME is empty")
		}
		if parts := fileAndLine.FindStringSubmatch(file); parts != nil {
			file = parts[1]
			click.Line, _ = strconv.Atoi(parts[2]) // The pattern admits only numbers that fit.
		}
		repo, path, err := splitFileName(file)
		if err != nil {
			return err
		}
		list, err := c.Definitions(cmd.Context(), repo, path, "", click)
		switch {
		case err != nil:
			return err
		case list.Name == "":
			return present.NoSuchName(click.Name, click.Line)
		case *asJSON:
			err = printJSON(cmd.OutOrStdout(), list)
		default:
			err = printDefinitions(cmd, list)
		}
		if err != nil {
			return err
		}
		found := outcome{len(list.Definitions), present.OfDefinitions(list)}
		found.tell(cmd.ErrOrStderr())
		return found.status()
	})
}

func printDefinitions(cmd *cobra.Command, list *api.DefinitionList) error {
	out, err := newPrinter(cmd.OutOrStdout(), style{}, "auto")
	if err != nil {
		return err
	}
	var results []api.Result
	for _, definition := range list.Definitions {
		results = append(results, api.Result{Locations: []api.Location{definition.Location}, Lines: []api.Line{{Number: definition.Line, Text: definition.Text}}})
	}
	if err := errors.Join(out.files(results), out.flush()); err != nil {
		return err
	}
	if !list.Sure && len(results) > 0 {
		notef(cmd.ErrOrStderr(), "the first line is the best match, but it isn't sure")
	}
	if present.MayHaveOthers(list) {
		notef(cmd.ErrOrStderr(), "there may be others; a search with symbol: finds them all")
	}
	return nil
}
