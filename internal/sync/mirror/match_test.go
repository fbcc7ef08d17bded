package mirror

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

// A line is "PATH [NAME]". A record or a repository is "NAME PATH", and a repository may add the machine that pushed it, or "hand".
func TestMatching(t *testing.T) {
	for name, c := range map[string]struct{ lines, records, repos, want string }{
		"as it was":                {"o/a", "o/a o/a", "o/a o/a", "o/a: o/a"},
		"new":                      {"o/a", "", "", "o/a: none"},
		"its name is another's":    {"o/a", "", "o/a p/a hand", "o/a: none"},
		"renamed by the admin":     {"o/a", "o/a o/a", "x/y o/a", "o/a: x/y"},
		"renamed, with no record":  {"o/a", "", "x/y o/a", "o/a: x/y"},
		"deleted, beside a copy":   {"o/a", "o/a o/a", "x/y o/a hand", "o/a: none"},
		"pushed twice":             {"o/a", "o/a o/a", "o/a o/a, x/y o/a", "o/a: o/a, o/a: x/y"},
		"left, with no record":     {"o/a", "", "o/a o/a, o/b o/b", "o/a: o/a, left: o/b"},
		"another machine's list":   {"o/a", "", "o/b o/b there", "o/a: none"},
		"this list in a container": {"o/a", "", "o/a o/a there, o/b o/b there", "o/a: o/a, left: o/b"},
		"a line has a new URL":     {"p/a o/a", "o/a o/a", "o/a o/a", "p/a: o/a, left: none"},
		"likewise, with no record": {"p/a o/a", "", "o/a o/a", "p/a: o/a"},
		"renamed to a line's name": {"o/a x/y, o/b", "", "x/y o/b", "o/a: none, o/b: x/y"},
	} {
		from := &source{id: "list"}
		each := func(list string, do func(words []string)) {
			for item := range strings.SplitSeq(list, ",") {
				if words := strings.Fields(item); len(words) > 0 {
					do(words)
				}
			}
		}
		var targets []target
		each(c.lines, func(words []string) {
			words[0] = "https://host/" + words[0]
			line, err := parseLine(words)
			require.NoError(t, err)
			targets = append(targets, line)
		})
		var records []*pair
		each(c.records, func(words []string) {
			known := state{Key: "host/" + words[1], Name: words[0], Origin: api.Origin{Place: "host/" + words[1], Sync: from.id}}
			records = append(records, &pair{target: target{record: &record{}}, was: known, known: known})
		})
		m := newMatching([]*source{from}, targets, records)
		each(c.repos, func(words []string) {
			origin := api.Origin{Place: "host/" + words[1], Runner: append(words, "here")[2]}
			origin.Sync = when(origin.Runner != "hand", from.id)
			m.offer(api.Repo{Name: words[0], Source: origin.Place, Origin: origin, AcknowledgedCommit: commitID(1)})
		})
		m.match("here", nil)

		var got []string
		for _, p := range append(m.listed, m.unlisted...) {
			path, repo := "left", "none"
			if !p.hasLeft() {
				path = p.remote.path
			}
			if p.repo != nil {
				repo = p.repo.Name
			}
			got = append(got, fmt.Sprint(path, ": ", repo))
		}
		require.Equal(t, c.want, strings.Join(got, ", "), name)
	}
}
