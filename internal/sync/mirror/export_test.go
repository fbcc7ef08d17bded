package mirror

import (
	"context"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
)

// AwaitJobs waits for the work that webhooks have started.
func (m *Mirror) AwaitJobs() { _ = m.jobs.wait() }

// SSHSlots is how many webhooks' jobs an ssh host gets at once.
const SSHSlots = sshSlots

// BeginPass starts a pass's jobs, and doesn't wait for them.
func (m *Mirror) BeginPass() { m.pass() }

// ReportCheck tells the server that a repository has just been found in step.
func (m *Mirror) ReportCheck(ctx context.Context, repo string) error {
	m.sources[0].health.noteCheck(repo, time.Now(), nil)
	return m.report(ctx)
}

// PollIdle sets how many idle repositories a pass polls.
func (m *Mirror) PollIdle(count int) { m.idlePolls = count }

// AgeActivity has it seem that the listings' times were first seen so long ago.
func (m *Mirror) AgeActivity(age time.Duration) {
	for _, t := range m.plan.Load().targets {
		t.record.mu.Lock()
		t.record.activity.since = time.Now().Add(-age)
		t.record.mu.Unlock()
	}
}

// FetchForGrant runs the job that a grant of a repository waits for.
func (m *Mirror) FetchForGrant(ctx context.Context, repo api.Repo) {
	m.config.Permissions.Host = new(forge.Host) // Only then do jobs tell the grant of their end.
	defer func() { m.config.Permissions.Host = nil }()
	m.copier.fetchAgain(ctx, []api.Repo{repo})
	m.AwaitJobs()
}

// ReleaseHeld runs each target's job as one that has waited for removals.
func (m *Mirror) ReleaseHeld() {
	for _, t := range m.plan.Load().targets {
		m.checks.hold(t.record)
	}
	m.copier.releaseHeld(&rights{})
	m.AwaitJobs()
}
