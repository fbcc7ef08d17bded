package cli

import (
	"encoding/csv"
	"io"
	"regexp"
	"strconv"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
)

// byteOrderMark tells Excel that a file is UTF-8.
const byteOrderMark = "\uFEFF"

// sheet writes an export as CSV, with a row for each matching line. The page's csv.js writes the same columns.
type sheet struct {
	out   io.Writer
	rows  *csv.Writer
	begun bool
}

func newSheet(out io.Writer) *sheet { return &sheet{out: out, rows: csv.NewWriter(out)} }

// begin writes the headings, once. It waits for the first answer, so that a refusal prints nothing.
func (s *sheet) begin() error {
	if s.begun {
		return nil
	}
	s.begun = true
	_, err := io.WriteString(s.out, byteOrderMark+"repo,path,line,text,commit,url\n")
	return outputError(err)
}

func (s *sheet) file(file *api.ExportFile) error {
	if err := s.begin(); err != nil {
		return err
	}
	lines := file.Lines
	if len(lines) == 0 {
		lines = []api.Line{{}} // Only the path matched.
	}
	for _, line := range lines {
		number := ""
		if line.Number > 0 {
			number = strconv.Itoa(line.Number)
		}
		link := file.WebURL.Link(file.Commit, api.DecodePath(file.Path, file.PathBase64), line.Number)
		row := []string{textCell(file.Repo), textCell(file.Path), number, textCell(line.Text), textCell(file.Commit), link}
		if err := s.rows.Write(row); err != nil {
			return outputError(err)
		}
	}
	return nil
}

func (s *sheet) flush() error {
	s.rows.Flush()
	return outputError(s.rows.Error())
}

// notPlainText matches what starts as a formula or an escaped cell does, and what holds only a number or a date.
var notPlainText = regexp.MustCompile(`^[\s\p{Z}]*[-=+@'＝＋－＠]|^[\d\s.,:/%$()eE+-]*\d[\d\s.,:/%$()eE+-]*$`)

// textCell puts an apostrophe before text that a spreadsheet could take for a formula, a number or a date.
func textCell(text string) string {
	text = terminal.Safe(text)
	if notPlainText.MatchString(text) {
		return "'" + text
	}
	return text
}
