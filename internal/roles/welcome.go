package roles

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cli/local"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/roles/supervisor"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

const (
	readyPoll = 25 * time.Millisecond
	// readyTimeout bounds one question, and slowStart the silence before the user is told to look.
	readyTimeout = 2 * time.Second
	slowStart    = 20 * time.Second
	// startFailures is how often one child may fail before the cluster is first ready.
	startFailures = 3
)

// startup watches for a child that can't start at all.
type startup struct {
	mu       sync.Mutex
	failures map[string]int
	hopeless chan error
}

func newStartup() *startup {
	return &startup{failures: map[string]int{}, hopeless: make(chan error, 1)}
}

func (s *startup) noteExit(exit supervisor.Exit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !exit.Failed {
		return
	}
	s.failures[exit.Name]++
	if s.failures[exit.Name] == startFailures && len(s.hopeless) == 0 {
		s.hopeless <- fmt.Errorf("%s can't start. Its last words:\n%s", exit.Name, exit.Output)
	}
}

// welcome is what the user sees of `spur up`: it waits for the cluster, prints the link and indexes the paths.
// The link comes first, since each repository can be searched as soon as it is indexed.
func (u *up) welcome(ctx context.Context, start *startup) error {
	cluster := local.Cluster{URL: urlOf(u.listen, false), Address: u.address, TokenFile: u.tokenFile}
	admin, err := client.New(client.Config{Server: cluster.URL, Transport: cluster.AsAdmin(cluster.Transport())})
	if err != nil {
		return err
	}
	defer u.announce(cluster)()
	go u.followNodes(ctx, admin)
	if err := u.awaitReady(ctx, cluster.URL, start); err != nil {
		return err
	}
	go finishUpgrade(ctx, admin)
	u.printLink(cluster)
	if len(u.paths) == 0 {
		gitpush.ForgetStopped(ctx, admin)
		<-ctx.Done()
		return nil
	}
	return gitpush.Follow(ctx, gitpush.FollowConfig{
		Client: admin, Paths: u.paths, Refs: u.refs, History: u.history, Progress: u.cmd.ErrOrStderr(), Log: u.log,
	})
}

// finishUpgrade spares the user of `spur up` that step, since all of its processes run one binary.
func finishUpgrade(ctx context.Context, admin *client.Client) {
	for ok := true; ok; ok = wait.Sleep(ctx, time.Second) {
		if _, err := admin.FinishUpgrade(ctx); err == nil {
			return
		}
	}
}

func (u *up) printLink(cluster local.Cluster) {
	link := cluster.URL + "/"
	if token, err := cluster.Token(); err == nil {
		link += "#token=" + auth.LinkCode(token, time.Now())
	}
	fmt.Fprintf(u.cmd.OutOrStdout(), "Spur is ready. Open this link, or run `spur search QUERY`. Ctrl-C stops it.\n\n    %s\n\n"+
		"The link signs in once, within an hour. After that, use the token in %s.\n", link, u.tokenFile)
}

// followNodes drains the shard processes that the cluster knows and this run lacks, and ends the draining of those that a higher
// --nodes brings back. Otherwise the catalog would wait for the dropped ones until --rebuild-after, with their shards missing.
func (u *up) followNodes(ctx context.Context, admin *client.Client) {
	for u.drainNodes(ctx, admin) != nil {
		if !wait.Sleep(ctx, readyPoll) {
			return
		}
	}
	if u.FewestNodes == 0 {
		return
	}
	done := u.settings
	done.FewestNodes = 0
	if err := done.save(u.data); err != nil {
		u.log.Warn("the settings weren't saved", "error", err)
	}
}

func (u *up) drainNodes(ctx context.Context, admin *client.Client) error {
	status, err := admin.Status(ctx)
	if err != nil {
		return err
	}
	names := numbered("shard", u.Nodes)
	for _, machine := range status.Machines {
		number := slices.Index(names, machine.Machine)
		dropped := number < 0
		back := u.FewestNodes > 0 && number >= u.FewestNodes
		if dropped && !machine.Draining || back {
			if err := admin.Drain(ctx, api.DrainRequest{Machine: machine.Machine, Draining: dropped}); err != nil {
				return err
			}
		}
	}
	return nil
}

// announce lets the command line find the cluster, which runs without that too.
func (u *up) announce(cluster local.Cluster) (withdraw func()) {
	dir, err := local.Dir()
	if err == nil {
		withdraw, err = local.Announce(dir, cluster)
	}
	if err != nil {
		u.log.Warn("other spur commands will need --server and SPUR_TOKEN", "error", err)
		return func() {}
	}
	return withdraw
}

func (u *up) awaitReady(ctx context.Context, server string, start *startup) error {
	slow := time.After(slowStart)
	for !ready(ctx, server) {
		select {
		case <-time.After(readyPoll):
		case <-slow:
			u.log.Warn("the cluster is still starting", "logs", filepath.Join(u.data, "logs"))
		case err := <-start.hopeless:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// direct uses no proxy, and keeps no connection for a stopping gateway to wait on.
var direct = &http.Client{Timeout: readyTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

func ready(ctx context.Context, server string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := direct.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
