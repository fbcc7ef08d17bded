package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
)

// Each calls visit for every location of the blob that is live at an epoch and passes a filter, in no order.
func (spans Spans) Each(epoch uint64, f Filter, visit func(Ref)) {
	for i, s := range spans {
		if !s.each(epoch, spans[i+1:], f, visit) {
			return
		}
	}
}

// each reports whether the filter let it finish. Once many events have failed, it asks the indexes which of the rest may pass.
func (s Span) each(epoch uint64, newer Spans, f Filter, visit func(Ref)) bool {
	test := func(e Ref) Verdict {
		verdict := judge(f, e, epoch, newer)
		if verdict == Accept {
			visit(e)
		}
		return verdict
	}
	n := s.first
	for failures := 0; n < s.end && failures < manyEvents; n++ {
		switch e := s.run.event(n); test(e) {
		case Stop:
			return false
		case RejectPath:
			n = e.groupEnd() - 1
			failures++
		case Reject:
			failures++
		}
	}
	if n == s.end || s.tiers == 0 {
		return true
	}
	positions := s.narrowed(n, 0, f)
	for position := positions.Seek(0); position != segment.End; position = positions.Seek(position) {
		switch test(s.run.At(position)) {
		case Stop:
			return false
		case RejectPath:
			position = s.run.SkipPath(position)
		default:
			position++
		}
	}
	return true
}

// Len counts the events of all the runs.
func (s Stack) Len() (events int) {
	for _, run := range s {
		events += run.Len()
	}
	return events
}

// Number tells a blob apart from all others in the stack, in less room than its id. spans must not be empty.
func (s Stack) Number(spans Spans) uint32 {
	return uint32(s[:slices.Index(s, spans[0].run)].Len()) + spans[0].first
}
