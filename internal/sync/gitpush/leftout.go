package gitpush

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// refusalLasts is how long a refused ref waits for another try, unless it moves. Each try may be a whole upload.
const refusalLasts = time.Hour

// RefMemory is what a pusher remembers of one repository's refs that are left out,
// so that its passes neither send nor log them again. The zero value is ready.
type RefMemory struct {
	refused map[git.Ref]string
	// forgetAt is refusalLasts after the first of those.
	forgetAt time.Time
	logged   []LeftOutRef
}

// Refused returns the value for RefFacts.Refused.
func (m *RefMemory) Refused() map[git.Ref]string {
	if time.Now().After(m.forgetAt) {
		m.refused = nil
	}
	return m.refused
}

func (m *RefMemory) noteRefusal(ref git.Ref, reason string) {
	if m.refused == nil {
		m.refused, m.forgetAt = map[git.Ref]string{}, time.Now().Add(refusalLasts)
	}
	m.refused[ref] = reason
}

// Log tells what has changed in a repository's refs.
func (m *RefMemory) Log(log *slog.Logger, repo string, outcome RefOutcome) {
	for _, ref := range outcome.DeletedRefs {
		log.Info("deleted", "repo", api.LongName(repo, ref))
	}
	for _, pushed := range outcome.PushedRefs {
		log.Info("pushed", "repo", pushed.Repo, "commit", pushed.Commit, "files", pushed.Files, "bytes", pushed.Bytes)
	}
	earlier := RefOutcome{LeftOut: m.logged}.Notices(repo)
	for _, notice := range outcome.Notices(repo) {
		if !slices.Contains(earlier, notice) {
			log.Warn(notice)
		}
	}
	m.logged = outcome.LeftOut
}

// Notices names the refs that are left out, in a sentence for each reason.
func (o RefOutcome) Notices(repo string) (notices []string) {
	byReason := map[string][]string{}
	for _, left := range o.LeftOut {
		byReason[left.Reason] = append(byReason[left.Reason], left.Ref)
	}
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		refs := byReason[reason]
		notices = append(notices, fmt.Sprintf("Left out %s of %s (%s): %s", english.Plural(len(refs), "ref", ""), repo, reason, strings.Join(refs, " ")))
	}
	return notices
}
