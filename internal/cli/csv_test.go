package cli

import (
	"encoding/csv"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestNoSeparatorExposesAFormula(t *testing.T) {
	formula := regexp.MustCompile(`^[\s"]*[-=+@]`)
	for _, text := range []string{"f();=1+1;", "a\t=1+1", "\t\t-x", `a;"=1+1`, `"=1`, "a; ;\t+1;@x", "a\r=1", "a\n=1", "a,=1"} {
		file := &api.ExportFile{Repo: "o/r", Path: text, Commit: text, WebURL: "https://example.com/;=1/{path}"}
		row := csvRow(file, api.Line{Number: 1, Text: text})
		cells, err := csv.NewReader(strings.NewReader(row)).Read()
		require.NoError(t, err)
		require.Len(t, cells, 6)
		for _, separators := range []string{";\r\n", "\t\r\n", ";\t\r\n"} {
			cells = append(cells, strings.FieldsFunc(row, func(r rune) bool { return strings.ContainsRune(separators, r) })...)
		}
		for _, cell := range cells {
			require.NotRegexp(t, formula, cell, row)
		}
	}
	require.Equal(t, `"a = b; c - d"`, textCell("a = b; c - d"))
}

func TestRowsAreGroupedByRepository(t *testing.T) {
	isolate(t)
	s := newStub(t, `{"repo": "o/b", "path": "w", "lines": [{"number": 7}]}
		{"repo": "o/b", "path": "z"} {"repo": "o/a", "path": "y", "lines": [{"number": 1}, {"number": 2}]} {"repo": "o/b", "path": "x"} {"done": true, "files": 4}`)
	stdout, stderr, status := run(t, "export", "--csv", "--server", s.url, "x")
	require.Equal(t, csvHeadings+"\no/a,y,1,,,\no/a,y,2,,,\no/b,w,7,,,\n", stdout)
	require.Contains(t, stderr, "matched by path alone, and have no row: 2")
	require.Zero(t, status)

	s = newStub(t, `{"repo": "o/b", "path": "z"} {"repo": "o/a", "path": "y"} {"repo": "o/b", "path": "x"} {"done": true, "files": 3}`)
	stdout, _, status = run(t, "export", "--csv", "--server", s.url, "path:*")
	require.Equal(t, csvHeadings+"\no/a,y,,,,\no/b,x,,,,\no/b,z,,,,\n", stdout)
	require.Zero(t, status)
}
