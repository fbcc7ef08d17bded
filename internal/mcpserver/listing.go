package mcpserver

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/present"
)

// listing is a page of results, as an agent reads it.
type listing struct {
	page      *api.SearchResponse
	namesOnly bool
	// continued says that earlier pages had other files.
	continued bool
}

// text names every file, and gives as many of their lines as fit in about room bytes.
func (l listing) text(room int) string {
	for _, result := range l.page.Results {
		room -= len(names(result)) + 1
	}
	var files strings.Builder
	// shortened says that lines were left out for lack of room, and cut that the server truncated a long one.
	shortened, cut := false, false
	for _, result := range l.page.Results {
		if l.namesOnly {
			files.WriteString(names(result))
			continue
		}
		files.WriteString("\n" + names(result))
		for row := range result.Rows() {
			line := cmp.Or(row.Label(), "> ") + row.Elide(row.Text) + "\n" // No line of a file may pass for one of the answer's own.
			cut = cut || row.IsCut()
			room -= len(line)
			if room < 0 {
				shortened = true
				break
			}
			files.WriteString(line)
		}
	}
	return l.summary(shortened, cut) + files.String()
}

func names(result api.Result) string {
	var out strings.Builder
	for _, at := range result.Locations {
		out.WriteString(nameOf(at))
	}
	return out.String()
}

func nameOf(at api.Location) string {
	name := fmt.Sprintf("repo=%s path=%q", at.Repo, api.DecodePath(at.Path, at.PathBase64))
	if !at.Date.IsZero() {
		name += " date=" + at.Date.Format(time.DateOnly)
	}
	if at.IsPatch() {
		name += fmt.Sprintf(" commit=%s mainline=%t", terminal.Safe(at.Commit), *at.Mainline)
	}
	return name + "\n"
}

// warnings returns the words by which an answer's first line says what it may lack, or "".
func warnings(covered present.Coverage) string {
	var words []string
	if covered.HasGap() {
		words = append(words, "PARTIAL")
	}
	if covered.Lag.Repos > 0 {
		words = append(words, "LAGGING")
	}
	if covered.Stale.Repos > 0 {
		words = append(words, "STALE")
	}
	return strings.Join(words, ", ")
}

func (l listing) summary(shortened, cut bool) string {
	covered := present.OfPage(l.page)
	if l.namesOnly {
		covered = covered.Without(api.ReasonLines)
	}
	state := "Complete answer"
	switch {
	case warnings(covered) != "":
		state = warnings(covered) + " answer"
	case l.page.Cursor != "":
		state = "Best matches"
	case l.continued:
		state = "Last page"
	case l.page.SuggestionSure:
		state = "Literal matches only"
	case len(covered.Reasons) > 0 || shortened || cut:
		state = "All distinct files"
	}
	text := fmt.Sprintf("%s: %s, at snapshot %s.\n%s", state, english.Plural(len(l.page.Results), "file", ""), l.page.Snapshot, notes(covered))
	if len(l.page.Results) > 0 && len(l.page.Results[0].Locations) > 0 && l.page.Results[0].Locations[0].IsPatch() {
		text += "- Each is one commit's change to a file: +N is a line that it added, and -N one that it removed. read_file shows only the present.\n"
	}
	if len(l.page.Results) > 0 && len(l.page.Results[0].Lines) > 0 && l.page.Results[0].Lines[0].Number == 0 {
		text += "- Each > is a line that the file had at that time, in no order. read_file shows only the present.\n"
	}
	if shortened {
		text += "- The last files are listed without their lines, to save space. Ask for fewer files, lines or context.\n"
	}
	if cut {
		text += "- Long lines are cut to the part around their first match, at each …\n"
	}
	return text
}
