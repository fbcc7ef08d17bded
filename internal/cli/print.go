package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/present"
)

// The colours are grep's.
const (
	colorName   = "\x1b[35m"
	colorNumber = "\x1b[32m"
	colorMatch  = "\x1b[1;31m"
	colorLabel  = "\x1b[1m"
	colorOff    = "\x1b[m"
)

// style says what is printed of a file.
type style struct {
	namesOnly, counts, onlyMatching, vimgrep bool
	// null ends each name with a NUL.
	null bool
	// before and after are lines of context.
	before, after int
}

func (s style) hasContext() bool { return s.before+s.after > 0 }

// splitsLines reports whether each match of a line is printed apart.
func (s style) splitsLines() bool { return s.onlyMatching || s.vimgrep }

// printer writes files as grep does: NAME:NUMBER:TEXT, once for each copy. On
// a terminal, the names of identical files stand together above their lines, each with its date.
// A patch's name comes after its date and commit, and its lines' numbers after their signs.
type printer struct {
	*bufio.Writer
	style
	// headings is set on a terminal, where names stand above their lines.
	color, headings bool
	// keepsNames says that names are printed exactly, for a program that opens them.
	keepsNames bool
	fileName   func(api.Location) string
	// started says that a file has been printed, so the next needs a separator.
	started bool
	// lostMatches says that -o or --vimgrep met a line that was cut, whose rest may have more.
	lostMatches bool
	// finder is how they tell overlapping matches apart.
	finder finder
}

func newPrinter(w io.Writer, s style, color string) (*printer, error) {
	isTerminal := terminal.Is(w)
	p := &printer{Writer: bufio.NewWriter(w), style: s, headings: isTerminal && !s.vimgrep && !s.null, keepsNames: s.null && !isTerminal, fileName: fileName}
	switch color {
	case "auto":
		p.color = isTerminal && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
	case "always":
		p.color = true
	case "never":
	default:
		return nil, fmt.Errorf("--color is %q, but must be auto, always or never", color)
	}
	return p, nil
}

func (p *printer) flush() error { return outputError(p.Flush()) }

func (p *printer) paint(color, text string) string {
	if !p.color || text == "" {
		return terminal.Safe(text)
	}
	return color + terminal.Safe(text) + colorOff
}

// withSuggestion prints the results of a page's suggestion and then its own, each under a label.
func (p *printer) withSuggestion(page *api.SearchResponse, followed *present.Followed) error {
	p.label("Results of the suggested query " + asArgument(followed.Query))
	if err := p.files(followed.Page.Results); err != nil {
		return err
	}
	covered := present.OfPage(followed.Page).Without(api.ReasonLimit)
	if p.namesOnly {
		covered = covered.Without(api.ReasonLines)
	}
	for _, note := range covered.Notes(words) {
		p.label(note)
	}
	if followed.Page.Cursor != "" {
		p.label("More files match it")
	}
	fmt.Fprintln(p)
	p.started = false
	if len(page.Results) == 0 {
		p.label("The query as typed found nothing")
		return nil
	}
	p.label("Results of the query as typed")
	return p.files(page.Results)
}

// label prints a line that no result looks like, since a repository's name can't start with #.
func (p *printer) label(text string) { fmt.Fprintln(p, p.paint(colorLabel, "# "+text)) }

func (p *printer) files(results []api.Result) error {
	for _, result := range results {
		if err := p.file(result); err != nil {
			return err
		}
	}
	return nil
}

func (p *printer) file(result api.Result) error {
	p.finder.enter(result)
	headed := p.headings && !p.namesOnly && !p.counts
	if headed && p.started {
		fmt.Fprint(p, "\n")
	}
	for _, at := range result.Locations {
		name := p.fileName(at)
		if !p.keepsNames {
			name = p.paint(colorName, name)
		}
		if at.IsPatch() && !headed {
			name = changeOf(at) + name
		}
		switch {
		case p.vimgrep:
			p.places(name, result)
		case p.counts:
			fmt.Fprintf(p, "%s%d\n", p.ended(name, ":"), len(result.Lines))
		case p.onlyMatching && !headed && len(result.Lines) == 0:
			// Only the path matched, and a name among the matches would be taken for one.
		case headed && at.IsPatch() && !*at.Mainline:
			fmt.Fprintln(p, name+"  "+changeOf(at)+"(merged branch)")
		case headed && at.IsPatch():
			fmt.Fprintln(p, name+"  "+strings.TrimSpace(changeOf(at)))
		case headed && !at.Date.IsZero():
			fmt.Fprintln(p, name+"  "+at.Date.Format(time.DateOnly))
		case p.namesOnly || headed || len(result.Lines) == 0:
			fmt.Fprint(p, p.ended(name, "\n"))
		default:
			if p.hasContext() && p.started {
				fmt.Fprint(p, "--\n")
			}
			p.rows(name, result)
		}
		p.started = true
	}
	if headed {
		p.rows("", result)
	}
	_, err := p.WriteString("") // A bufio.Writer keeps its first error.
	return outputError(err)
}

// changeOf returns a patch's date and commit, each followed by a space. For a file it returns "".
func changeOf(at api.Location) string {
	if !at.IsPatch() {
		return ""
	}
	return at.Date.Format(time.DateOnly) + " " + terminal.Safe(short(at.Commit)) + " "
}

// ended returns a file's name with its usual end, or with a NUL in place of that.
func (p *printer) ended(name, usual string) string {
	if p.null {
		return name + "\x00"
	}
	return name + usual
}

// places prints NAME:LINE:COLUMN:TEXT for each match, with the column in bytes from 1. A match on the path alone is at the file's start.
func (p *printer) places(name string, result api.Result) {
	lines := result.Lines
	if len(lines) == 0 {
		lines = []api.Line{{Number: 1, Ranges: [][2]int{{0, 0}}}}
	}
	for _, line := range lines {
		number, text := p.paint(colorNumber, strconv.Itoa(line.Number)), p.marked(line)
		for _, match := range p.matches(line) {
			column := line.Offset + match[0] + 1
			if result.Lossy { // Each invalid byte has become a character of three.
				column -= (len(string(utf8.RuneError)) - 1) * strings.Count(line.Text[:match[0]], string(utf8.RuneError))
			}
			fmt.Fprintf(p, "%s%s:%d:%s\n", p.ended(name, ":"), number, column, text)
		}
	}
}

// fileName joins a repository's name to a path. One slash would leave it open where a
// name of more than two parts ends, so such a name is followed by two.
func fileName(at api.Location) string {
	separator := "/"
	if strings.Count(at.Repo, "/") > 1 {
		separator = "//"
	}
	return at.Repo + separator + api.DecodePath(at.Path, at.PathBase64)
}

// splitFileName undoes fileName.
func splitFileName(name string) (repo, path string, err error) {
	if repo, path, ok := strings.Cut(name, "//"); ok && path != "" {
		return repo, path, nil
	}
	parts := strings.SplitN(name, "/", 3)
	if len(parts) < 3 || slices.Contains(parts, "") {
		return "", "", api.Errorf(api.CodeInvalidRequest, "Write it as 'spur search' prints it: OWNER/NAME/PATH.", "%.200q doesn't name a file of a repository", name)
	}
	return parts[0] + "/" + parts[1], parts[2], nil
}

func (p *printer) rows(name string, result api.Result) {
	var last api.Row
	result.Lines = p.trimContext(result.Lines)
	for row := range result.Rows() {
		if p.hasContext() && last.Number > 0 && (row.Number > last.Number+1 || row.Sign != last.Sign) {
			fmt.Fprint(p, "--\n")
		}
		for _, text := range p.texts(row.Line) {
			if name != "" {
				fmt.Fprint(p, p.ended(name, row.Separator()))
			}
			if row.Number > 0 {
				fmt.Fprint(p, p.paint(colorNumber, row.Sign+strconv.Itoa(row.Number))+row.Separator())
			}
			fmt.Fprintln(p, text)
		}
		last = row
	}
}

// trimContext returns the lines with only as much context on each side as was asked for.
func (p *printer) trimContext(lines []api.Line) []api.Line {
	trimmed := make([]api.Line, len(lines))
	for i, line := range lines {
		line.Before = line.Before[max(0, len(line.Before)-p.before):]
		line.After = line.After[:min(len(line.After), p.after)]
		trimmed[i] = line
	}
	return trimmed
}

// texts returns what is printed of a line: all of it, or each match that isn't empty.
func (p *printer) texts(line api.Line) []string {
	if !p.onlyMatching {
		return []string{p.marked(line)}
	}
	var texts []string
	for _, match := range p.matches(line) {
		if match[0] < match[1] {
			cut := api.Line{Truncated: line.Truncated && match[1] == len(line.Text)}
			texts = append(texts, cut.Elide(p.paint(colorMatch, line.Text[match[0]:match[1]])))
		}
	}
	return texts
}

// matches returns a line's ranges, with those that the API has merged taken apart.
func (p *printer) matches(line api.Line) (matches [][2]int) {
	p.lostMatches = p.lostMatches || line.Truncated
	found := p.finder.matchesIn(line)
	for _, r := range line.Ranges {
		switch {
		case r[0] < 0 || r[0] > r[1] || r[1] > len(line.Text):
		case r[0] == r[1]:
			matches = append(matches, r)
		default:
			matches = append(matches, unmerge(found, r)...)
		}
	}
	return matches
}

// marked returns a line's text with its matches in colour.
func (p *printer) marked(line api.Line) string {
	var text []byte
	done := 0
	for _, r := range line.Ranges {
		if p.color && done <= r[0] && r[0] <= r[1] && r[1] <= len(line.Text) {
			text = append(text, terminal.Safe(line.Text[done:r[0]])...)
			text = append(text, p.paint(colorMatch, line.Text[r[0]:r[1]])...)
			done = r[1]
		}
	}
	return line.Elide(string(text) + terminal.Safe(line.Text[done:]))
}
