package match

import (
	"math/bits"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/planner"
)

const (
	bucketCount = 8
	// maxNeedles allows 16 needles in each of the probe's buckets, all of which are compared at a
	// false positive. With more, the probe passes so much text that the DFA alone is as quick.
	maxNeedles = 16 * bucketCount
	// What a false alarm of the probe costs, and each comparison in it, in the meter's units.
	alarmWork, compareWork = 8, 2
	// spareWork is an initial allowance, so that a few false positives close together don't make the
	// search give up on its needles.
	spareWork = 128
	// tooManyAlarms is the result of a search that would take longer than the DFA.
	tooManyAlarms = -2
)

// needles searches for any of a set of strings.
type needles struct {
	probe probe
	list  []needle
	// Bucket b holds list[b*perBucket:], up to perBucket of them.
	perBucket int
	// reach is how many bytes the probe reads from a position.
	reach int
	// folded means that the needles are in lower case and match either ASCII case.
	folded bool
	// hasKS means that a folded needle may also be spelled with the Kelvin sign or the
	// long s, which this search would miss.
	hasKS bool
}

type needle struct {
	text string
	// anchor is where in text the probe's offsets count from.
	anchor int
}

// literalNeedle returns a search whose finds are exactly re's matches, or nil if there is none.
func literalNeedle(re *syntax.Regexp) *needles {
	if re.Op != syntax.OpLiteral {
		return nil
	}
	folded := re.Flags&syntax.FoldCase != 0
	for _, r := range re.Rune {
		if r == '\n' || !utf8.ValidRune(r) || folded && !planner.OneSpelling(r) {
			return nil
		}
	}
	literal := string(re.Rune)
	if folded {
		literal = string(planner.Fold(make([]byte, 0, 64), []byte(literal)))
	}
	return newNeedles([]string{literal}, folded)
}

// requiredNeedles returns a search that finds something in all text that satisfies plan, or nil.
func requiredNeedles(plan *planner.Plan) *needles {
	set, _ := cover(plan)
	if len(set) == 0 || len(set) > maxNeedles {
		return nil
	}
	slices.Sort(set) // like needles share a bucket, which then allows fewer strangers
	return newNeedles(set, true)
}

// cover picks literals, one of which is in all text that satisfies the plan. Its cost
// guesses how often they occur, taking each further byte to halve that.
func cover(plan *planner.Plan) (set []string, cost float64) {
	if plan.Op == planner.Literal {
		return []string{plan.Literal}, 1 / float64(uint64(1)<<min(len(plan.Literal), 32))
	}
	for _, kid := range plan.Kids {
		kidSet, kidCost := cover(kid)
		switch {
		case plan.Op == planner.Or:
			set = append(set, kidSet...)
			cost += kidCost
		case set == nil || kidCost < cost:
			set, cost = kidSet, kidCost
		}
	}
	return set, cost
}

// newNeedles takes one string of any length but 0, or several of 3 or more bytes.
func newNeedles(set []string, folded bool) *needles {
	n := &needles{list: make([]needle, len(set)), perBucket: (len(set) + bucketCount - 1) / bucketCount, folded: folded}
	n.probe.offsets = [3]int{0, 1, 2}
	if len(set) == 1 {
		n.probe.offsets = rarestBytes(set[0])
	}
	n.reach = slices.Max(n.probe.offsets[:]) + 1
	for i, text := range set {
		n.list[i].text = text
		if len(set) > 1 {
			n.list[i].anchor = rarestTrigram(text)
		}
		n.hasKS = n.hasKS || folded && strings.ContainsAny(text, "ks")
		for j, offset := range n.probe.offsets {
			c := text[n.list[i].anchor+offset]
			n.probe.allow(j, c, i/n.perBucket)
			if folded && 'a' <= c && c <= 'z' {
				n.probe.allow(j, c-'a'+'A', i/n.perBucket)
			}
		}
	}
	return n
}

// commonBytes lists bytes roughly from rare to common in source code. Others are rarer still.
const commonBytes = "zjq<>{}[]kw:\"-*x/vy=1;b0hg,.()mf_upd\tlcosanrite "

// commonness is a byte's place in commonBytes. A lead byte is shared by a whole script.
var commonness = func() (ranks [256]int8) {
	for c := 0xC0; c < len(ranks); c++ {
		ranks[c] = int8(len(commonBytes))
	}
	for i := range len(commonBytes) {
		ranks[commonBytes[i]] = int8(i + 1)
	}
	return ranks
}()

// rarestBytes picks three offsets in s, of different bytes where it can.
func rarestBytes(s string) (offsets [3]int) {
	ranks := commonness
	for j := range offsets {
		for i := range len(s) {
			if ranks[s[i]] <= ranks[s[offsets[j]]] {
				offsets[j] = i
			}
		}
		ranks[s[offsets[j]]] = int8(len(commonBytes) + 1)
	}
	return offsets
}

func rarestTrigram(s string) int {
	score := func(i int) int { return int(commonness[s[i]]) + int(commonness[s[i+1]]) + int(commonness[s[i+2]]) }
	best := 0
	for i := range len(s) - 2 {
		if score(i) < score(best) {
			best = i
		}
	}
	return best
}

// index returns where a needle starts, at or after from, or -1. For one needle it is the
// first place. For several it is on the first line that holds any, or it is tooManyAlarms:
// needles from a small alphabet, such as hex ids, let the probe pass nearly all text of their kind.
func (n *needles) index(text []byte, from int, work *meter) int {
	wasted := 0
	for at, end := from, len(text)-n.reach+1; at < end; {
		to := min(end, at+yieldEvery)
		hit := n.probe.next(text, at, to)
		if !work.charge(hit - at) {
			break
		}
		at = hit
		if hit == to {
			continue
		}
		start, compared := n.verify(text, from, hit, work)
		if start >= 0 {
			return start
		}
		wasted += alarmWork + compared*compareWork
		if len(n.list) > 1 && wasted > hit-from+spareWork {
			return tooManyAlarms
		}
		at++
	}
	return -1
}

// verify compares the needles that the probe allows at hit, and counts them.
func (n *needles) verify(text []byte, from, hit int, work *meter) (start, compared int) {
	for buckets := n.probe.buckets(text, hit); buckets != 0; buckets &= buckets - 1 {
		first := bits.TrailingZeros8(buckets) * n.perBucket
		for _, needle := range n.list[first:min(first+n.perBucket, len(n.list))] {
			start := hit - needle.anchor
			compared++
			work.spent += len(needle.text)
			if start >= from && start+len(needle.text) <= len(text) && n.equal(text[start:start+len(needle.text)], needle.text) {
				return start, compared
			}
		}
	}
	return -1, compared
}

func (n *needles) equal(text []byte, needle string) bool {
	if !n.folded {
		return string(text) == needle
	}
	for i, c := range text {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		if c != needle[i] {
			return false
		}
	}
	return true
}
