package query

import (
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/base/date"
)

// IsDate reports after: and before:.
func (k Kind) IsDate() bool { return k == After || k == Before }

// HoldsOn evaluates an after: or a before:. An unknown date matches neither.
func (t *Term) HoldsOn(d date.Date) bool {
	return d != date.Unknown && (int64(d) >= t.Bound) == (t.Kind == After)
}

// UsesDates reports whether the query tests dates, or sorts by them.
func (q *Query) UsesDates() bool {
	return q.NewestFirst || slices.ContainsFunc(q.Terms, func(t Term) bool { return t.Kind.IsDate() })
}

// wordsOf has the values of the settings that code has too.
var wordsOf = map[string][]string{"sort": {"updated"}, "type": {"diff"}, "select": {selectAdded, selectRemoved}}

// needsKnownValue reports the words that are qualifiers only with certain values. Code has them too, as in after:absolute and type:string.
func needsKnownValue(name string) bool {
	return name == "after" || name == "before" || wordsOf[name] != nil
}

// knownValueLength returns the length of the value that a text begins with, or 0 unless the qualifier takes it.
func knownValueLength(qualifier, text string) int {
	end := strings.IndexAny(text, spaces+")")
	if end < 0 {
		end = len(text)
	}
	value := text[:end]
	if len(value) > 2 && value[0] == '"' && value[end-1] == '"' {
		value = value[1 : end-1]
	}
	_, isTaken := parseBound(value)
	if words := wordsOf[qualifier]; words != nil {
		isTaken = slices.Contains(words, value)
	}
	if !isTaken {
		return 0
	}
	return end
}

// parseBound returns the first whole second that isn't before a time in RFC 3339, or the first second of a day in UTC.
func parseBound(value string) (seconds int64, ok bool) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(layout, strings.ToUpper(value)); err == nil {
			return t.Add(time.Second - 1).Unix(), true
		}
	}
	return 0, false
}

func (p *parser) dateTerm(t Token) (Term, error) {
	bound, ok := parseBound(t.Value)
	if !ok {
		return Term{}, Invalid(p.src, t.At, "Give a day, as in after:2025-03-01, and then a space.", "%s: can't read %q", t.Qualifier, t.Value)
	}
	return Term{Kind: Kind(slices.Index(kindNames[:], t.Qualifier)), Name: t.Value, Bound: bound}, nil
}

// readSort reports whether the query has sort:updated, which applies to all of it.
func (p *parser) readSort() (newestFirst bool, err error) {
	for i, t := range p.all {
		if t.Qualifier != "sort" {
			continue
		}
		if t.Negated || TokenAt(p.all, i-1).Kind == TokenNot {
			return false, Invalid(p.src, t.At, "Leave it out to get the best match first. To find old files, use before:2020-01-01.", "sort: can't be negated")
		}
		newestFirst = true
	}
	return newestFirst, nil
}

// NewestFirst reports whether the query has sort:updated.
func (d *Draft) NewestFirst() bool { return d.hasSetting("sort") }

// SetNewestFirst adds sort:updated, or removes it.
func (d *Draft) SetNewestFirst(isOn bool) { d.switchSetting("sort", isOn) }

func (d *Draft) hasSetting(qualifier string) bool {
	return slices.ContainsFunc(d.tokens, func(t writtenToken) bool { return t.Qualifier == qualifier })
}

// switchSetting adds a setting with its first value, or removes it. Where it stands for an operand, as in "a OR sort:updated", the case takes its place.
func (d *Draft) switchSetting(qualifier string, isOn bool) {
	if isOn && !d.hasSetting(qualifier) {
		d.tokens = append(d.tokens, settingToken(qualifier, wordsOf[qualifier][0]))
	}
	for i := len(d.tokens) - 1; i >= 0 && !isOn; i-- {
		switch {
		case d.tokens[i].Qualifier != qualifier:
		case d.isSpare(i):
			d.replace(i, i+1)
		default:
			d.replace(i, i+1, caseToken(d.ExactCase()))
		}
	}
}
