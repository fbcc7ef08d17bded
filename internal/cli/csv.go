package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
)

// csvHeadings starts with a byte-order mark, which tells Excel that the file is UTF-8.
const csvHeadings = "\uFEFFrepo,path,line,text,commit,url"

// patchHeadings follow those in an export of patches.
const patchHeadings = ",change,date,mainline"

// sheet writes an export as CSV, with a row for each matching line, by repository and path. The page's csv.js writes the same.
// An export comes in no order and may outgrow memory, so the rows wait in a temporary file.
type sheet struct {
	spool      *os.File
	pending    *bufio.Writer
	size       int64
	files      []spooledFile
	hasPatches bool
}

// spooledFile says where one file's rows are in the spool.
type spooledFile struct {
	repo, path string
	// when puts a path's patches in order.
	when           string
	offset, length int64
	hasLines       bool
}

func newSheet() (*sheet, error) {
	spool, err := os.CreateTemp("", "spur-export-")
	if err != nil {
		return nil, err
	}
	// With no name, it can't outlive the process.
	if err := os.Remove(spool.Name()); err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return &sheet{spool: spool, pending: bufio.NewWriter(spool)}, nil
}

func (s *sheet) close() error { return s.spool.Close() }

func (s *sheet) add(file *api.ExportFile) error {
	lines := file.Lines
	if len(lines) == 0 {
		lines = []api.Line{{}} // Only the path matched.
	}
	offset := s.size
	for _, line := range lines {
		written, err := s.pending.WriteString(csvRow(file, line))
		if err != nil {
			return err
		}
		s.size += int64(written)
	}
	s.hasPatches = file.Mainline != nil
	s.files = append(s.files, spooledFile{file.Repo, file.Path, file.Date.Format(time.RFC3339) + file.Commit, offset, s.size - offset, len(file.Lines) > 0})
	return nil
}

// keepOnlyLines drops the files that matched by path alone, so that the rows count the matching lines, and returns their number.
// If no file has a line, the query was for paths, and they all stay.
func (s *sheet) keepOnlyLines() (dropped int) {
	all := len(s.files)
	if slices.ContainsFunc(s.files, func(file spooledFile) bool { return file.hasLines }) {
		s.files = slices.DeleteFunc(s.files, func(file spooledFile) bool { return !file.hasLines })
	}
	return all - len(s.files)
}

func (s *sheet) writeTo(out io.Writer) error {
	if err := s.pending.Flush(); err != nil {
		return err
	}
	slices.SortStableFunc(s.files, func(a, b spooledFile) int {
		return cmp.Or(strings.Compare(a.repo, b.repo), strings.Compare(a.path, b.path), strings.Compare(a.when, b.when))
	})
	headings := csvHeadings
	if s.hasPatches {
		headings += patchHeadings
	}
	if _, err := io.WriteString(out, headings+"\n"); err != nil {
		return outputError(err)
	}
	for _, file := range s.files {
		if _, err := io.Copy(out, io.NewSectionReader(s.spool, file.offset, file.length)); err != nil {
			return outputError(err)
		}
	}
	return nil
}

func csvRow(file *api.ExportFile, line api.Line) string {
	number := ""
	if line.Number > 0 {
		number = strconv.Itoa(line.Number)
	}
	path := api.DecodePath(file.Path, file.PathBase64)
	link, ofPatch := file.WebURL.Link(file.Commit, path, line.Number), ""
	if file.Mainline != nil {
		link = file.WebURL.CommitLink(file.Commit, path)
		change := map[string]string{api.SignAdded: "added", api.SignRemoved: "removed"}[line.Sign] // A sign would begin a formula.
		ofPatch = fmt.Sprintf(",%s,%s,%t", change, file.Date.Format(time.RFC3339), *file.Mainline)
	}
	return strings.Join([]string{textCell(file.Repo), textCell(file.Path), number, textCell(line.Elide(line.Text)), textCell(file.Commit), textCell(link)}, ",") + ofPatch + "\n"
}

var (
	// notPlainText matches what starts as a formula or an escaped cell does, and what holds only a number or a date.
	notPlainText = regexp.MustCompile(`^[\s\p{Z}"]*[-=+@＝＋－＠]|^[\s\p{Z}]*'|^[\d\s.,:/%$()eE+-]*\d[\d\s.,:/%$()eE+-]*$`)
	// innerFormula matches a formula that would start a cell in a spreadsheet that splits at semicolons or tabs. Such a one ignores our quotes.
	innerFormula = regexp.MustCompile(`([;\t])([\p{Z}"]*[-=+@＝＋－＠])`)
	needsQuotes  = regexp.MustCompile(`[",;\t]|^\p{Z}`)
)

// textCell writes a cell, with an apostrophe before text that a spreadsheet could take for a formula, a number or a date.
func textCell(text string) string {
	text = terminal.Safe(text)
	if notPlainText.MatchString(text) {
		text = "'" + text
	}
	text = innerFormula.ReplaceAllString(text, "$1'$2")
	if needsQuotes.MatchString(text) {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return text
}
