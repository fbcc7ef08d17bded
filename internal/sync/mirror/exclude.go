package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/search/query"
)

// Exclusions match the names of the repositories that a mirror leaves out, as repo: in a query does.
//
// They delete nothing. A repository that the server has already gets no more commits, and so turns stale. It stays in
// the plan, so that it still loses the readers that its host takes away, and still goes when its host deletes it.
type Exclusions []*query.NameGlob

// Add takes a glob.
func (e *Exclusions) Add(written string) error {
	if written == "" || strings.ContainsAny(written, ` ^$:[\(|`) {
		return errors.New("no repository can match that; a glob is for a whole name, as in 'acme/old-*', and has * for any text, ? for one character and {a,b} for either")
	}
	glob, err := query.CompileNameGlob(strings.ToLower(written))
	if err == nil {
		*e = append(*e, glob)
	}
	return err
}

func (e Exclusions) has(name string) bool {
	return slices.ContainsFunc(e, func(glob *query.NameGlob) bool { return glob.Match(strings.ToLower(name)) })
}

var errExcluded = errors.New("--exclude leaves it out, so it isn't updated; remove it with 'spur repo delete'")

// watchExcluded is the job for an excluded repository that the server may have.
func (m *Mirror) watchExcluded(ctx context.Context, t target) error {
	if t.repo != nil {
		m.config.Log.Warn(errExcluded.Error(), "repo", t.name)
		t.from.health.noteCheck(t.name, time.Time{}, errExcluded)
	}
	// A grant waits for a fetch, and there will be none. So it counts as one that can't be fetched, which keeps no newcomer out of the rest.
	_ = m.noteJob(t, cmp.Or(t.record.get().Name, t.name), time.Now(), errExcluded) // It returns that error, which fails no pass.
	return m.follow(ctx, t, watching)
}
