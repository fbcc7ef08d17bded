package checker

import (
	"context"
	"slices"
)

// recovery is a span in which the cluster was stopped, and recovered or restored. No write of the
// load's may be lost in it: whoever runs it sees to that, by holding the writes and keeping a copy.
type recovery struct{ window }

// BeginRecovery says that snapshots may end from now on, and that all tokens will. The
// caller must call end, until that succeeds, once the cluster answers again.
func (l *Load) BeginRecovery() (end func(context.Context) error) {
	began := l.now()
	return func(ctx context.Context) error {
		if err := l.signIn(ctx); err != nil {
			return err
		}
		// A client may have taken its old token a moment ago, and not have begun its call yet.
		l.recorder.add(event{Recovery: &recovery{window{began, l.now() + slack}}})
		return nil
	}
}

func (r *recovery) overlaps(w window) bool { return r.Start <= w.End && w.Start <= r.End }

// recovered reports whether a recovery may have happened during a window.
func (h *history) recovered(w window) bool {
	return slices.ContainsFunc(h.recoveries, func(r *recovery) bool { return r.overlaps(w) })
}

// endTokens enters each recovery as a revocation for every user.
func (h *history) endTokens() {
	for _, r := range h.recoveries {
		for user := range h.tokens {
			h.tokens[user] = append(h.tokens[user], assignment[int]{effect{window: r.window, fenced: r.End}, 0})
		}
	}
}
