package shard

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// bestFirst returns a hit's lines in the order in which they earn a place. It scores every one.
func (q *modelQuery) bestFirst(id blob.ID, hit modelHit) []uint32 {
	spansLines := slices.ContainsFunc(q.Terms, func(t query.Term) bool {
		return t.Positive && t.Kind.ReadsContent() && (t.Pattern.Multiline || t.Kind == query.Uses)
	})
	text := bytes.Split(q.contents[id].Bytes, []byte("\n"))
	scores := map[uint32][]int{}
	for _, number := range hit.lines {
		line := text[number-1]
		score := []int{oneIf(slices.Contains(hit.defining, number) || slices.Contains(hit.using, number)), 0, 0, 0, 0}
		for i, term := range q.Terms {
			if spansLines || !slices.Contains(hit.terms, i) || term.Kind != query.Text && term.Kind != query.Content || !q.regexps[i].Match(line) {
				continue
			}
			class := q.classOfWordsIn(line, i)
			score[1] = oneIf(q.phrase != nil && q.phrase.Match(line))
			score[2]++
			score[3] += oneIf(class != rank.Other)
			score[4] += oneIf(class == rank.WordExactly)
		}
		scores[number] = score
	}
	return slices.SortedStableFunc(slices.Values(hit.lines), func(a, b uint32) int { return slices.Compare(scores[b], scores[a]) })
}

// shown returns the lines that an answer has room for, in order.
func (hit modelHit) shown(maxLines int) []uint32 {
	lines := hit.best
	if lines == nil {
		lines = hit.lines
	}
	return slices.Sorted(slices.Values(lines[:min(len(lines), maxLines)]))
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
