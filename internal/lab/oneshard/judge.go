package oneshard

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/search/linguist"
)

// trial is an answer that is being judged.
type trial struct {
	*Answer
	regexps []*regexp.Regexp
	// groups has, for each term, the numbers of the needles that it requires. Only a whole answer has them.
	groups [][][]int

	mu      sync.Mutex
	matches map[string]string // a place of each matching blob
}

// judge reads every file once, and tries on it only the queries that listed it or whose needles it holds.
type judge struct {
	needles  *needleSet
	byBlob   map[string][]*trial
	byNeedle map[int][]*trial
	always   []*trial
}

// Judge returns a line for each wrong answer: one with a file that doesn't match, or a whole one that
// lacks a file. It doesn't judge order or lines. texts should be like the repositories', for speed alone.
func Judge(ctx context.Context, repos []Repo, texts queries.Source, answers []Answer, concurrency int) ([]string, error) {
	const sampleFiles = 5000
	var sample []byte
	random := rand.New(rand.NewPCG(0, 0))
	for range sampleFiles {
		sample = append(sample, bench.Fold(texts(random))...)
	}
	j := judge{needles: newNeedleSet(sample), byBlob: map[string][]*trial{}, byNeedle: map[int][]*trial{}}
	trials := make([]*trial, len(answers))
	for i := range answers {
		trials[i] = j.add(&answers[i])
	}
	err := load.Each(ctx, concurrency, slices.Values(repos), func(ctx context.Context, repo Repo) error {
		return repo.Each(ctx, func(path string, content []byte) { j.read(repo.Name, path, content) })
	})
	var wrong []string
	for _, t := range trials {
		if verdict := t.verdict(); verdict != "" {
			wrong = append(wrong, t.String()+": "+verdict)
		}
	}
	return wrong, err
}

func (j *judge) add(answer *Answer) *trial {
	t := &trial{Answer: answer, groups: make([][][]int, len(answer.Terms)), matches: map[string]string{}}
	for _, term := range answer.Terms {
		t.regexps = append(t.regexps, term.Regexp())
	}
	for _, blob := range answer.Blobs {
		j.byBlob[blob] = append(j.byBlob[blob], t)
	}
	if !answer.Whole {
		return t
	}
	for i, term := range answer.Terms {
		parsed, _ := syntax.Parse(term.Expr(), syntax.Perl) // It has just been compiled.
		for _, group := range required(parsed) {
			numbers := make([]int, len(group))
			for k, text := range group {
				numbers[k] = j.needles.add(text)
			}
			t.groups[i] = append(t.groups[i], numbers)
		}
	}
	if len(t.groups[0]) == 0 {
		j.always = append(j.always, t)
		return t
	}
	for _, number := range t.groups[0][0] {
		j.byNeedle[number] = append(j.byNeedle[number], t)
	}
	return t
}

// file is a file's path and then its text, as lines.
type file struct {
	path   string
	text   []byte
	lines  [][]byte
	starts []int // of the lines, once folded
	// needles has the offsets of each needle in the folded lines.
	needles map[int][]int
}

func (j *judge) read(repo, path string, content []byte) {
	f := &file{path: path, text: bench.Decode(content), needles: map[int][]int{}}
	all := slices.Concat([]byte(path+"\n"), f.text)
	folded := bench.Fold(all)
	j.needles.find(folded, f.needles)
	start := 0
	for line := range bytes.Lines(all) {
		f.lines, f.starts = append(f.lines, bytes.TrimSuffix(line, []byte("\n"))), append(f.starts, start)
		start += bytes.IndexByte(folded[start:], '\n') + 1
	}
	blob := load.BlobID(content)
	try := func(trials []*trial) {
		for _, t := range trials {
			if t.holds(f) {
				t.mu.Lock()
				t.matches[blob] = repo + "/" + path
				t.mu.Unlock()
			}
		}
	}
	try(j.byBlob[blob])
	try(j.always)
	for number := range f.needles {
		try(j.byNeedle[number])
	}
}

func (t *trial) holds(f *file) bool {
	if t.Extension != "" && !strings.HasSuffix(f.path, t.Extension) && (t.Terms[0].Sensitive || !strings.HasSuffix(strings.ToLower(f.path), t.Extension)) {
		return false
	}
	for i, re := range t.regexps {
		if !f.hasLine(re, t.groups[i]) {
			return false
		}
	}
	return t.Language == "" || slices.Contains(linguist.WithDialects(t.Language), linguist.NewFile(f.text).Classify(f.path).Language)
}

// hasLine reports whether a line matches. It tries only those with a needle of the first group, if there are groups.
func (f *file) hasLine(re *regexp.Regexp, groups [][]int) bool {
	if len(groups) == 0 {
		return slices.ContainsFunc(f.lines, re.Match)
	}
	for _, group := range groups {
		if !slices.ContainsFunc(group, func(number int) bool { return f.needles[number] != nil }) {
			return false
		}
	}
	for _, number := range groups[0] {
		tried := -1
		for _, offset := range f.needles[number] {
			after, _ := slices.BinarySearch(f.starts, offset+1)
			if after != tried && re.Match(f.lines[after-1]) {
				return true
			}
			tried = after
		}
	}
	return false
}

func (t *trial) verdict() string {
	for i, blob := range t.Blobs {
		if t.matches[blob] == "" {
			return fmt.Sprintf("blob %s doesn't match", blob)
		}
		if slices.Contains(t.Blobs[:i], blob) {
			return fmt.Sprintf("blob %s came twice", blob)
		}
	}
	for blob, place := range t.matches {
		if t.Whole && !slices.Contains(t.Blobs, blob) {
			return "it lacks " + place
		}
	}
	return ""
}
