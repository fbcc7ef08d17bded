package mirror

import (
	"context"
	"iter"
	"strings"
	"sync"
)

// job is work on one repository.
type job struct {
	record *record
	// name and origin are for the log.
	name, origin string
	// host is the service that it may have to wait for.
	host string
	do   func(context.Context) error
	// mustRun has a poll follow the repository's running job, where another would be passed over.
	mustRun bool
}

// hostsAtOnce is how many hosts' worth of polls may run, and of webhooks' jobs. So many must hang before they hold up another.
const hostsAtOnce = 4

// sshSlots keeps polls and webhooks together to the ten logins at once that sshd allows by default.
const sshSlots = 5

// scheduler runs one job at a time for each repository, so there is at most a
// goroutine for each. Polls and webhooks have slots of their own: remotes that
// hang in a pass can't delay another's webhook. One host gets only a share of each.
type scheduler struct {
	ctx                  context.Context
	stop                 context.CancelFunc
	pollSlots, hookSlots chan struct{}
	hostSlots            int
	failed               func(job, error)

	mu sync.Mutex
	// busy has the record of each repository with a job, and the job to run after it, if any.
	busy map[*record]func()
	// hosts has the share of each host, and feeding those hosts whose jobs of a pass have not all started.
	hosts   map[string]*share
	feeding map[string]bool
	idle    sync.Cond
}

// share is the slots of one host.
type share struct{ polls, hooks chan struct{} }

func newScheduler(ctx context.Context, slots int, failed func(job, error)) *scheduler {
	s := &scheduler{
		pollSlots: make(chan struct{}, hostsAtOnce*slots), hookSlots: make(chan struct{}, hostsAtOnce*slots), hostSlots: slots, failed: failed,
		busy: map[*record]func(){}, hosts: map[string]*share{}, feeding: map[string]bool{},
	}
	s.ctx, s.stop = context.WithCancel(ctx)
	s.idle.L = &s.mu
	return s
}

// pollHost polls one host's jobs in the background, unless it is still at those of an earlier pass.
func (s *scheduler) pollHost(host string, jobs iter.Seq[job]) {
	slots := s.shareOf(host).polls
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.feeding[host] {
		return
	}
	s.feeding[host] = true
	go s.feed(host, slots, jobs)
}

func (s *scheduler) shareOf(host string) *share {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hosts[host] == nil {
		slots := s.hostSlots
		if strings.HasPrefix(host, "ssh ") {
			slots = min(slots, sshSlots)
		}
		s.hosts[host] = &share{polls: make(chan struct{}, slots), hooks: make(chan struct{}, slots)}
	}
	return s.hosts[host]
}

func (s *scheduler) feed(host string, slots chan struct{}, jobs iter.Seq[job]) {
	// The slot is taken before the next job is asked for, so that the job is fresh.
	slots <- struct{}{}
	for j := range jobs {
		done := s.poll(j)
		go func() {
			<-done
			<-slots
		}()
		slots <- struct{}{}
	}
	<-slots
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.feeding, host)
	s.idle.Broadcast()
}

// poll starts the job once a slot is free, unless the repository is busy; the next pass will do then.
// The channel is closed once the job no longer keeps its repository busy, or has been passed over.
func (s *scheduler) poll(j job) <-chan struct{} {
	done := make(chan struct{})
	s.pollSlots <- struct{}{}
	if !s.occupy(j.record, nil) {
		<-s.pollSlots
		if j.mustRun {
			s.urge(j)
		}
		close(done)
		return done
	}
	go func() {
		s.run(j, s.pollSlots)
		follower := s.next(j.record)
		close(done)
		s.work(j.record, follower)
	}()
	return done
}

// finish polls each job, and waits for them.
func (s *scheduler) finish(jobs []job) {
	var running []<-chan struct{}
	for _, j := range jobs {
		running = append(running, s.poll(j))
	}
	for _, done := range running {
		<-done
	}
}

// urge runs the job soon. A job that is under way may have missed the news, so
// this one follows it; any number of such calls share one run.
func (s *scheduler) urge(j job) {
	slots := s.shareOf(j.host).hooks
	run := func() {
		slots <- struct{}{}
		defer func() { <-slots }()
		s.hookSlots <- struct{}{}
		s.run(j, s.hookSlots)
	}
	if s.occupy(j.record, run) {
		go s.work(j.record, run)
	}
}

// run runs a job, and frees the slot that it holds.
func (s *scheduler) run(j job, slots chan struct{}) {
	defer func() { <-slots }()
	if s.ctx.Err() != nil {
		return
	}
	if err := j.do(s.ctx); err != nil && s.ctx.Err() == nil {
		s.failed(j, err)
	}
}

// occupy marks a repository busy. If it already is, it reports false, and follower, if any, will run after the current job.
func (s *scheduler) occupy(key *record, follower func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, busy := s.busy[key]; !busy {
		s.busy[key] = nil
		return true
	}
	if follower != nil {
		s.busy[key] = follower
	}
	return false
}

// work runs a busy repository's jobs from this one on, until none follows.
func (s *scheduler) work(key *record, run func()) {
	for run != nil {
		run()
		run = s.next(key)
	}
}

// next returns the job that follows the one that has ended. If there is none, the repository is no longer busy.
func (s *scheduler) next(key *record) func() {
	s.mu.Lock()
	defer s.mu.Unlock()
	work := s.busy[key]
	s.busy[key] = nil
	if work == nil {
		delete(s.busy, key)
		s.idle.Broadcast()
	}
	return work
}

// wait returns once no job is left, with an error if they were cut short.
func (s *scheduler) wait() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.busy)+len(s.feeding) > 0 {
		s.idle.Wait()
	}
	return s.ctx.Err()
}

func (s *scheduler) close() {
	s.stop()
	_ = s.wait() // They were cut short on purpose.
}
