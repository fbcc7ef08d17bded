package mirror

// AwaitJobs waits for the work that webhooks have started.
func (m *Mirror) AwaitJobs() { _ = m.jobs.wait() }

// SSHSlots is how many webhooks' jobs an ssh host gets at once.
const SSHSlots = sshSlots
