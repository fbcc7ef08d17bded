package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spur-search/spur/internal/base/terminal"
)

// tableRows bounds what is held back to align columns; a cluster may list 40 million repositories.
const tableRows = 10_000

// table prints aligned columns of safe text.
type table struct {
	out  *tabwriter.Writer
	rows int
	err  error
}

func newTable(w io.Writer) *table { return &table{out: tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

func (t *table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = terminal.Safe(fmt.Sprint(cell))
	}
	if t.err == nil {
		_, t.err = fmt.Fprintln(t.out, strings.Join(texts, "\t"))
	}
	t.rows++
	if t.rows%tableRows == 0 {
		t.err = t.flush()
	}
}

// flush prints what is held back, and returns the table's first error.
func (t *table) flush() error {
	if t.err == nil {
		t.err = t.out.Flush()
	}
	return outputError(t.err)
}
