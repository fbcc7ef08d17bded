package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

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
	namesOnly, counts, onlyMatching bool
	// before and after are lines of context.
	before, after int
}

func (s style) hasContext() bool { return s.before+s.after > 0 }

// printer writes files as grep does: NAME:NUMBER:TEXT, once for each copy. On
// a terminal, the names of identical files stand together above their lines.
type printer struct {
	*bufio.Writer
	style
	// headings is set on a terminal, where names stand above their lines.
	color, headings bool
	// started says that a file has been printed, so the next needs a separator.
	started bool
	// lostMatches says that -o met a line that was cut, whose rest may have more.
	lostMatches bool
	// finder is how -o tells overlapping matches apart.
	finder finder
}

func newPrinter(w io.Writer, s style, color string) (*printer, error) {
	p := &printer{Writer: bufio.NewWriter(w), style: s, headings: terminal.Is(w)}
	switch color {
	case "auto":
		p.color = p.headings && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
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
		name := p.paint(colorName, fileName(at))
		switch {
		case p.counts:
			fmt.Fprintf(p, "%s:%d\n", name, len(result.Lines))
		case p.onlyMatching && !headed && len(result.Lines) == 0:
			// Only the path matched, and a name among the matches would be taken for one.
		case p.namesOnly || headed || len(result.Lines) == 0:
			fmt.Fprintln(p, name)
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
	last := 0
	result.Lines = p.trimContext(result.Lines)
	for row := range result.Rows() {
		if p.hasContext() && last > 0 && row.Number > last+1 {
			fmt.Fprint(p, "--\n")
		}
		for _, text := range p.texts(row.Line) {
			if name != "" {
				fmt.Fprint(p, name+row.Separator())
			}
			fmt.Fprint(p, p.paint(colorNumber, strconv.Itoa(row.Number))+row.Separator()+text+"\n")
		}
		last = row.Number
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
	p.lostMatches = p.lostMatches || line.Truncated
	found := p.finder.matchesIn(line)
	var matches []string
	for _, r := range line.Ranges {
		if 0 <= r[0] && r[0] < r[1] && r[1] <= len(line.Text) {
			for _, part := range unmerge(found, r) {
				cut := api.Line{Truncated: line.Truncated && part[1] == len(line.Text)}
				matches = append(matches, cut.Elide(p.paint(colorMatch, line.Text[part[0]:part[1]])))
			}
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
