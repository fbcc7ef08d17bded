package load

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/queries"
)

const (
	// A line this long may be a window, which can cut a match or what anchors it.
	windowBytes = 1000
	// regenerated is how many locations of each answer have their file written
	// again and compared. Doing all would take more CPU than the search did.
	regenerated = 3
)

// Search is a query, its caller, and what is known of its answer.
type Search struct {
	queries.Query
	// Repo, Org, Language and Path are qualifiers, where they aren't "".
	Repo, Org, Language, Path string
	// User is the holder of Token, if that is one of the corpus's users.
	User, Token string
	// Limit is the size of the page, or 0 for the default.
	Limit int
	// Readable says whether the caller may read a repository.
	Readable func(*corpus.Repo) Right
	// Want, if set, returns every location that matches, given the commits that the answer reports.
	Want func(commits map[string]string) ([]Place, error)
}

// Right is whether a caller may read a repository.
type Right uint8

// Changing is for access that the traffic alters, so that either answer is right. Pending is a
// grant whose answer gave up waiting for earlier pushes: an answer that reports their lag may leave the repository out.
const (
	Denied Right = iota
	Changing
	Granted
	Pending
)

// Place is a path in a repository.
type Place struct {
	Repo *corpus.Repo
	Path string
}

// Request returns the search as the API takes it.
func (s *Search) Request() api.SearchRequest {
	text := s.String()
	for _, q := range [][2]string{{"repo", s.Repo}, {"org", s.Org}, {"lang", s.Language}, {"path", s.Path}} {
		if q[1] != "" {
			text += " " + q[0] + ":" + q[1]
		}
	}
	return api.SearchRequest{Query: text, Limit: s.Limit}
}

func spansLines(pattern *regexp.Regexp) bool { return strings.Contains(pattern.String(), `\W*\n`) }

// LinesMatch checks that each line of an answer matches. A pattern that spans lines can only be checked against whole files.
func LinesMatch(pattern *regexp.Regexp, answer *api.SearchResponse) error {
	if spansLines(pattern) {
		return nil
	}
	for _, result := range answer.Results {
		for _, line := range result.Lines {
			if line.Offset == 0 && len(line.Text) < windowBytes && !pattern.MatchString(line.Text) {
				return fmt.Errorf("the line %q doesn't match", line.Text)
			}
		}
	}
	return nil
}

// found is a location of an answer, and the file that the corpus has there.
type found struct {
	result *api.Result
	at     api.Location
	file   corpus.File
}

// Check returns the first way in which an answer breaks the API's promises.
func Check(c *corpus.Corpus, s *Search, answer *api.SearchResponse) error {
	if answer.Partial != (len(answer.PartialReasons) > 0) ||
		slices.Contains(answer.PartialReasons, api.ReasonShardsMissing) != (answer.Shards.Missing > 0) {
		return fmt.Errorf("partial is %t with reasons %q and %d shards missing", answer.Partial, answer.PartialReasons, answer.Shards.Missing)
	}
	pattern := s.Regexp()
	if err := LinesMatch(pattern, answer); err != nil {
		return err
	}
	var all []found
	for i := range answer.Results {
		for _, at := range answer.Results[i].Locations {
			repo, generated := c.Named(at.Repo)
			if !generated {
				continue
			}
			file, err := s.checkLocation(repo, at, answer.Commits[at.Repo])
			if err != nil {
				return fmt.Errorf("%q in %s at %q: %w", at.Path, repo.Name, at.Commit, err)
			}
			all = append(all, found{&answer.Results[i], at, file})
		}
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	sample := all
	if s.Want == nil {
		sample = all[:min(len(all), regenerated)]
	}
	for _, f := range sample {
		if err := checkContent(c.Append(nil, f.file.Blob), pattern, f); err != nil {
			return fmt.Errorf("%q in %s at %s: %w", f.at.Path, f.at.Repo, f.at.Commit, err)
		}
	}
	return s.checkComplete(answer, all)
}

func (s *Search) checkLocation(repo *corpus.Repo, at api.Location, reported string) (corpus.File, error) {
	revision, err := corpus.Revision(at.Commit)
	file, exists := repo.Find(at.Path, revision)
	switch {
	case err != nil:
		return file, err
	case s.Readable(repo) == Denied:
		return file, errors.New("the caller may not read it")
	case at.Commit != reported:
		return file, fmt.Errorf("the answer reports the commit %q", reported)
	case !exists:
		return file, errors.New("that commit has no such file")
	case s.Repo != "" && repo.Name != s.Repo, s.Org != "" && repo.Owner.Name != s.Org, !strings.Contains(strings.ToLower(at.Path), s.Path):
		return file, errors.New("the query's qualifiers rule it out")
	}
	return file, nil
}

// checkContent compares a result with the file that its commit has.
func checkContent(content []byte, pattern *regexp.Regexp, f found) error {
	if id := BlobID(content); id != f.result.Blob {
		return fmt.Errorf("that commit has the blob %s there, not %q", id, f.result.Blob)
	}
	if len(f.result.Lines) == 0 && !pattern.MatchString(f.at.Path) && f.at.Path == f.result.Locations[0].Path {
		return errors.New("it has no lines, and its path doesn't match")
	}
	if spansLines(pattern) && !pattern.Match(content) {
		return errors.New("its content doesn't match")
	}
	lines := bytes.Split(content, []byte("\n"))
	for _, line := range f.result.Lines {
		if line.Number < 1 || line.Number > len(lines) || !bytes.Contains(lines[line.Number-1], []byte(line.Text)) {
			return fmt.Errorf("line %d isn't %q", line.Number, line.Text)
		}
	}
	return nil
}

// checkComplete checks that an answer has every known match that its reasons don't excuse.
func (s *Search) checkComplete(answer *api.SearchResponse, all []found) error {
	if s.Want == nil || slices.ContainsFunc(answer.PartialReasons, func(reason string) bool { return reason != api.ReasonLines }) {
		return nil
	}
	want, err := s.Want(answer.Commits)
	if err != nil {
		return err
	}
	for _, place := range want {
		returned := slices.ContainsFunc(all, func(f found) bool { return f.at.Repo == place.Repo.Name && f.at.Path == place.Path })
		right := s.Readable(place.Repo)
		owed := right == Granted || right == Pending && !mayLag(answer.Lag, place.Repo.Name)
		if owed && !returned {
			return fmt.Errorf("%s in %s is left out of a complete answer", place.Path, place.Repo.Name)
		}
	}
	return nil
}

// mayLag reports whether a repository is listed as behind, or may be among those that the list has no room for.
func mayLag(lag api.Lag, repo string) bool {
	return lag.Repos > len(lag.Behind) || slices.ContainsFunc(lag.Behind, func(b api.Behind) bool { return b.Repo == repo })
}

// plantSearch looks for a repository's plant everywhere.
func (h *Host) plantSearch(repo int) Search {
	plant := h.Corpus.Plant(repo)
	return Search{
		Query: queries.Query{Class: ClassPlanted, Pattern: plant.Word},
		Want: func(map[string]string) (places []Place, _ error) {
			for _, index := range plant.Repos {
				if index < h.Loaded() {
					places = append(places, Place{h.Corpus.Repo(index), corpus.PlantPath})
				}
			}
			return places, nil
		},
	}
}

// RevisionSearch looks for the files that pushes wrote to a repository, which
// must be those of one revision, and of none before atLeast.
func RevisionSearch(repo *corpus.Repo, atLeast int) Search {
	return Search{
		Query: queries.Query{Class: ClassRevision, Pattern: corpus.RevisionMark}, Repo: repo.Name,
		Want: func(commits map[string]string) (places []Place, _ error) {
			revision, err := corpus.Revision(commits[repo.Name])
			if err != nil || revision < atLeast {
				return nil, fmt.Errorf("%s is at %q, after %s was searchable", repo.Name, commits[repo.Name], corpus.Commit(atLeast))
			}
			for _, file := range repo.Marked(revision) {
				places = append(places, Place{repo, file.Path})
			}
			return places, nil
		},
	}
}
