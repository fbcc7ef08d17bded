package mirror

// AwaitJobs waits for the work that webhooks have started.
func (m *Mirror) AwaitJobs() { _ = m.jobs.wait() }
