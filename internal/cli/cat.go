package cli

import (
	"bufio"
	"errors"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/terminal"
)

func catCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cat {REPO PATH | FILE}",
		Short: "Print a file",
		Long: `Print the text of a file at its indexed commit, as UTF-8 with \n line ends. FILE is a repository
and a path in one, as 'spur search' prints them. On a terminal, control characters are spelled out.`,
		Example: `  spur cat acme/shop cart.py --lines 10-20
  spur cat acme/shop/cart.py
  spur cat acme/shop:refs/tags/v1 cart.py`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	var lines api.FileRange
	cmd.Flags().Func("lines", "print only the lines `A-B`, counted from 1; A- goes on to the end, and A is one line", func(written string) (err error) {
		lines, err = parseLines(written)
		return err
	})
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		repo, path := args[0], args[len(args)-1]
		if len(args) == 1 {
			if repo, path, err = splitFileName(args[0]); err != nil {
				return err
			}
		}
		text, err := c.FileLines(cmd.Context(), repo, path, "", lines)
		if err != nil {
			return err
		}
		defer text.Close()
		if out := cmd.OutOrStdout(); terminal.Is(out) {
			return outputError(copySafely(out, text))
		}
		_, err = io.Copy(cmd.OutOrStdout(), text)
		return outputError(err)
	})
}

var lineRange = regexp.MustCompile(`^([1-9]\d{0,8})(-([1-9]\d{0,8})?)?$`)

func parseLines(written string) (lines api.FileRange, _ error) {
	if parts := lineRange.FindStringSubmatch(written); parts != nil {
		// The pattern admits only numbers that fit. An end that is left out is 0, which sets no bound.
		lines.StartLine, _ = strconv.Atoi(parts[1])
		lines.EndLine, _ = strconv.Atoi(parts[3])
		if parts[2] == "" {
			lines.EndLine = lines.StartLine
		}
	}
	if lines.StartLine == 0 || lines.Check() != nil {
		return lines, &api.Error{Message: "give the first and the last line, as in 10-20, 10- or 10"}
	}
	return lines, nil
}

// copySafely is io.Copy with terminal.Safe for each line.
func copySafely(to io.Writer, text io.Reader) error {
	in, out := bufio.NewReader(text), bufio.NewWriter(to)
	for {
		line, err := in.ReadString('\n')
		if line != "" {
			if _, err := out.WriteString(terminal.Safe(strings.TrimSuffix(line, "\n")) + "\n"); err != nil {
				return err
			}
		}
		if err == io.EOF {
			return out.Flush()
		}
		if err != nil {
			return errors.Join(err, out.Flush())
		}
	}
}
