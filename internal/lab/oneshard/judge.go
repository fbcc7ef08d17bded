package oneshard

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/search/linguist"
)

// enoughMatches is more than a shard of 2,000 is ever asked for.
const enoughMatches = 8

// Truth has, for each query and user, the blobs that match it, each with a place. It stops at about enoughMatches.
type Truth map[string]map[string]string

// trial is a query that is being tried on files.
type trial struct {
	Query
	regexps []*regexp.Regexp
	// groups has, for each term, the numbers of the needles that it requires, if those are looked for.
	groups [][][]int

	settled atomic.Bool
	mu      sync.Mutex
	matches map[string]string
}

func newTrial(q Query) *trial {
	t := &trial{Query: q, groups: make([][][]int, len(q.Terms)), matches: map[string]string{}}
	for _, term := range q.Terms {
		t.regexps = append(t.regexps, term.Regexp())
	}
	return t
}

func (t *trial) try(f *file) {
	if t.settled.Load() || !t.holds(f) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.matches[f.blob] = f.repo + "/" + f.path
	t.settled.Store(len(t.matches) >= enoughMatches)
}

// Judge reads a shard's content from its source.
type Judge struct {
	Host
	Concurrency int
}

func (j Judge) readAll(ctx context.Context, read func(hostedFile)) error {
	return load.Each(ctx, j.Concurrency, slices.Values(j.Sources), func(ctx context.Context, source Repo) error {
		return j.eachFile(ctx, source, read)
	})
}

// Survey adds the queries that truth lacks. It reads every file once, and tries on it only the
// queries whose needles it holds. texts should be like the content, for speed alone.
func (j Judge) Survey(ctx context.Context, texts queries.Source, list []Query, truth Truth) error {
	needles := newNeedleSet(texts)
	var always []*trial
	byNeedle := map[int][]*trial{}
	for _, q := range list {
		if truth[q.key()] != nil {
			continue
		}
		t := newTrial(q)
		truth[q.key()] = t.matches
		for i, term := range q.Terms {
			t.groups[i] = needles.addRequired(term)
		}
		if len(t.groups[0]) == 0 {
			always = append(always, t)
			continue
		}
		for _, number := range t.groups[0][0] {
			byNeedle[number] = append(byNeedle[number], t)
		}
	}
	if len(always)+len(byNeedle) == 0 {
		return nil
	}
	return j.readAll(ctx, func(hosted hostedFile) {
		f := newFile(hosted)
		needles.find(f.folded, f.needles)
		for _, t := range always {
			t.try(f)
		}
		for number := range f.needles {
			for _, t := range byNeedle[number] {
				t.try(f)
			}
		}
	})
}

// Check returns a line for each wrong answer: one with a file that doesn't match, is gone or is another's, or a whole one that
// lacks a file. It doesn't judge order or lines, nor when a file that was pushed during the run was there.
func (j Judge) Check(ctx context.Context, truth Truth, result *Result) (wrong []string, err error) {
	answers := result.Answers
	trials, byBlob := make([]*trial, len(answers)), map[string][]*trial{}
	for i, answer := range answers {
		trials[i] = newTrial(answer.Query)
		for _, blob := range answer.Blobs {
			byBlob[blob] = append(byBlob[blob], trials[i])
		}
	}
	confirm := func(hosted hostedFile) {
		if listed := byBlob[load.BlobID(hosted.content)]; len(listed) > 0 {
			f := newFile(hosted)
			for _, t := range listed {
				t.try(f)
			}
		}
	}
	for _, hosted := range result.pushed {
		confirm(hosted)
	}
	err = j.readAll(ctx, confirm)
	for i, answer := range answers {
		if fault := faultOf(answer, trials[i].matches, truth[answer.key()]); fault != "" {
			wrong = append(wrong, answer.key()+": "+fault)
		}
	}
	return wrong, err
}

func faultOf(answer Answer, confirmed, truth map[string]string) string {
	for i, blob := range answer.Blobs {
		if confirmed[blob] == "" {
			return fmt.Sprintf("blob %s doesn't match", blob)
		}
		if slices.Contains(answer.Blobs[:i], blob) {
			return fmt.Sprintf("blob %s came twice", blob)
		}
	}
	for blob, place := range truth {
		if answer.Whole && !slices.Contains(answer.Blobs, blob) {
			return "it lacks " + place
		}
	}
	return ""
}

// file is a file's path and then its text, as lines.
type file struct {
	hostedFile
	blob         string
	text, folded []byte
	lines        [][]byte
	language     *string // nil until it is needed
	// These are offsets in folded: of each line, and of each needle.
	starts  []int
	needles map[int][]int
}

func newFile(hosted hostedFile) *file {
	f := &file{hostedFile: hosted, blob: load.BlobID(hosted.content), text: bench.Decode(hosted.content), needles: map[int][]int{}}
	all := slices.Concat([]byte(f.path+"\n"), f.text)
	f.folded = bench.Fold(all)
	start := 0
	for line := range bytes.Lines(all) {
		f.lines = append(f.lines, bytes.TrimSuffix(line, []byte("\n")))
		f.starts = append(f.starts, start)
		start += bytes.IndexByte(f.folded[start:], '\n') + 1
	}
	return f
}

func (t *trial) holds(f *file) bool {
	path := f.path
	if t.Extension != "" && !t.Terms[0].Sensitive {
		path = strings.ToLower(path)
	}
	if !f.isReadableBy(t.User) || !strings.HasSuffix(path, t.Extension) {
		return false
	}
	if t.Language != "" && f.language != nil && !t.isLanguage(*f.language) {
		return false
	}
	for i, re := range t.regexps {
		if !f.hasLine(re, t.groups[i]) {
			return false
		}
	}
	if t.Language != "" && f.language == nil {
		f.language = new(linguist.NewFile(f.text).Classify(f.path).Language)
	}
	return t.Language == "" || t.isLanguage(*f.language)
}

func (t *trial) isLanguage(language string) bool {
	return slices.Contains(linguist.WithDialects(t.Language), language)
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
