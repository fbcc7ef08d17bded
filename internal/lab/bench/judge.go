package bench

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/queries"
)

// maxLineBytes is the longest line that the API returns whole.
const maxLineBytes = 1024

// judge checks the files of one answer, which may come in pages.
type judge struct {
	truth  *Truth
	query  queries.Query
	regexp *regexp.Regexp
	want   map[*text][]line
	seen   map[place]bool
	texts  map[*text]bool
}

func (t *Truth) judge(q queries.Query) *judge {
	return &judge{truth: t, query: q, regexp: q.Regexp(), want: t.matches[q], seen: map[place]bool{}, texts: map[*text]bool{}}
}

// locate checks that a matching blob is at a place, and that the answer hasn't said so before.
func (j *judge) locate(blob string, at place) error {
	t := j.truth.at[at]
	switch {
	case t == nil || t.blob != blob:
		return fmt.Errorf("%q doesn't hold the blob %q", at, blob)
	case j.want[t] == nil:
		return fmt.Errorf("%q doesn't match", at)
	case j.seen[at]:
		return fmt.Errorf("%q is returned twice", at)
	}
	j.seen[at], j.texts[t] = true, true
	return nil
}

// lines checks that got is maxLines matching lines, in order, of a blob that has been located. None may take the place of an earlier one without cause.
func (j *judge) lines(blob string, got []api.Line, maxLines int) error {
	t := j.truth.byBlob[blob]
	rest := j.want[t]
	if len(got) != min(len(rest), maxLines) {
		return fmt.Errorf("%q has %d lines, not %d", t.places[0], len(got), min(len(rest), maxLines))
	}
	var skipped []line
	for _, shown := range got {
		i := slices.IndexFunc(rest, func(l line) bool { return l.number == shown.Number })
		// Decoders differ on how many U+FFFD stand for a run of invalid bytes.
		if i < 0 || !t.lossy && !j.sameLine(shown, rest[i].text) {
			return fmt.Errorf("%q has line %d %.200q %v, which isn't a further matching line", t.places[0], shown.Number, shown.Text, shown.Ranges)
		}
		skipped = append(skipped, rest[:i]...)
		for _, earlier := range skipped {
			// The scan takes the answer's word for which lines are definitions.
			if !shown.Definition && !j.mayDisplace(rest[i], earlier) {
				return fmt.Errorf("%q has line %d %.200q, not line %d %.200q", t.places[0], shown.Number, shown.Text, earlier.number, earlier.text)
			}
		}
		rest = rest[i+1:]
	}
	return nil
}

var word = regexp.MustCompile(`\w+`)

// mayDisplace reports whether a later line can be the better one. The order is known for a plain word. For any other pattern, it must match a whole word.
func (j *judge) mayDisplace(later, earlier line) bool {
	if !j.query.Regex && word.FindString(j.query.Pattern) == j.query.Pattern {
		return j.wordScore(later.text) > j.wordScore(earlier.text)
	}
	return j.wordScore(later.text) > 0
}

// wordScore is 2 if a line has the pattern as a whole word in its case, 1 if a match covers another whole word, and else 0.
func (j *judge) wordScore(text []byte) (score int) {
	words := word.FindAllIndex(text, -1)
	for _, match := range j.regexp.FindAllIndex(text, -1) {
		for _, w := range words {
			switch {
			case w[0] < match[0] || w[1] > match[1]:
			case string(text[w[0]:w[1]]) == j.query.Pattern:
				return 2
			default:
				score = 1
			}
		}
	}
	return score
}

func (j *judge) sameLine(got api.Line, want []byte) bool {
	if len(want) > maxLineBytes {
		end := got.Offset + len(got.Text)
		return got.Offset >= 0 && end <= len(want) && got.Text == string(want[got.Offset:end]) &&
			len(got.Ranges) > 0 && got.Offset+got.Ranges[0][0] == j.regexp.FindIndex(want)[0]
	}
	var ranges [][2]int
	for _, match := range j.regexp.FindAllIndex(want, -1) {
		ranges = append(ranges, [2]int(match))
	}
	return got.Offset == 0 && got.Text == string(want) && slices.Equal(joinTouching(got.Ranges), joinTouching(ranges))
}

// joinTouching removes the one freedom that the contract leaves in ranges.
func joinTouching(ranges [][2]int) [][2]int {
	var joined [][2]int
	for _, r := range ranges {
		if n := len(joined); n > 0 && joined[n-1][1] == r[0] {
			joined[n-1][1] = r[1]
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// cutShort treats running out of budget as the refusal that it amounts to.
func cutShort(page *api.SearchResponse) error {
	switch {
	case page.Shards.Missing > 0:
		return fmt.Errorf("%d shards are missing", page.Shards.Missing)
	case slices.Contains(page.PartialReasons, api.ReasonBudget):
		return api.Errorf(api.CodeTooBroad, page.Hint, "the page ran out of budget with %d files", len(page.Results))
	}
	return nil
}

// page checks a page of a search whose request was normalized.
func (j *judge) page(req api.SearchRequest, page *api.SearchResponse) error {
	if err := cutShort(page); err != nil {
		return err
	}
	if want := min(req.Limit, len(j.want)-len(j.texts)); len(page.Results) != want {
		return fmt.Errorf("the page has %d files, not %d", len(page.Results), want)
	}
	for _, result := range page.Results {
		t := j.truth.byBlob[result.Blob]
		if t == nil || j.texts[t] || len(result.Locations) != min(len(t.places), req.MaxLocations) {
			return fmt.Errorf("the blob %q is unknown, repeated, or has the wrong number of locations: %v", result.Blob, result.Locations)
		}
		for _, at := range result.Locations {
			if err := j.locate(result.Blob, place{at.Repo, api.DecodePath(at.Path, at.PathBase64)}); err != nil {
				return err
			}
		}
		if err := j.lines(result.Blob, result.Lines, req.MaxLines); err != nil {
			return err
		}
	}
	if len(j.texts) < len(j.want) && !slices.Contains(page.PartialReasons, api.ReasonLimit) {
		return fmt.Errorf("%d files are left out, and the page doesn't say so", len(j.want)-len(j.texts))
	}
	return nil
}

// exported checks a line of an export.
func (j *judge) exported(file *api.ExportFile) error {
	if err := j.locate(file.Blob, place{file.Repo, api.DecodePath(file.Path, file.PathBase64)}); err != nil {
		return err
	}
	return j.lines(file.Blob, file.Lines, len(j.want[j.truth.byBlob[file.Blob]]))
}

// exportDone checks that an export left nothing out.
func (j *judge) exportDone(done *api.ExportDone) error {
	if !done.Done || done.Partial {
		return fmt.Errorf("the export is incomplete: %q", done.PartialReasons)
	}
	for t := range j.want {
		for _, at := range t.places {
			if !j.seen[at] {
				return fmt.Errorf("%q is left out", at)
			}
		}
	}
	if done.Files != len(j.seen) {
		return fmt.Errorf("the closing line counts %d files, not %d", done.Files, len(j.seen))
	}
	return nil
}
