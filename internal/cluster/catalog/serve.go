package catalog

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// Register adds the Catalog service to a server.
func (s *Server) Register(server grpc.ServiceRegistrar) { wire.RegisterCatalogServer(server, s) }

func (s *Server) replica() (*replica, error) {
	if r := s.live.Load(); r != nil {
		return r, nil
	}
	return nil, follower.ErrRestarting
}

// readAfter waits as told, then answers from the state.
func readAfter[Resp any](s *Server, first func(*replica) error, f func(*state.View) (Resp, error)) (resp Resp, err error) {
	r, err := s.replica()
	if err == nil {
		err = first(r)
	}
	if err == nil {
		err = r.follower.Read(func(v *state.View) (err error) {
			resp, err = f(v)
			return err
		})
	}
	return resp, err
}

// readCurrent is a linearizable read.
func readCurrent[Resp any](ctx context.Context, s *Server, f func(*state.View) (Resp, error)) (Resp, error) {
	return readAfter(s, func(r *replica) error { return r.follower.CatchUp(ctx) }, f)
}

// readFor is readCurrent for a caller who may not be the admin.
func readFor[Resp any](ctx context.Context, s *Server, who *wire.Credentials, f func(*state.View) (Resp, error)) (Resp, error) {
	return readAfter(s, func(r *replica) error {
		if err := r.confirmation.checkConfirmed(who); err != nil {
			return err
		}
		return r.follower.CatchUp(ctx)
	}, f)
}

// Describe implements wire.CatalogServer. Its epochs are fixed, so it needn't ask etcd.
func (s *Server) Describe(ctx context.Context, req *wire.DescribeRequest) (*wire.DescribeResponse, error) {
	return readAfter(s, func(r *replica) error { return r.follower.Reach(ctx, req.AccessEpoch) },
		func(v *state.View) (*wire.DescribeResponse, error) {
			return v.Showing(req.AccessEpoch).Search.Describe(req)
		})
}

// GetRepo implements wire.CatalogServer.
func (s *Server) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	read := func(v *state.View) (*wire.GetRepoResponse, error) { return v.Search.GetRepo(req, time.Now()) }
	if !req.Credentials.GetAdmin() {
		return readFor(ctx, s, req.Credentials, read)
	}
	// Nearly all of the admin's reads are pushes'.
	return readAfter(s, func(r *replica) error { return r.follower.CatchUpUnhurried(ctx) }, read)
}

// ListRepos implements wire.CatalogServer.
func (s *Server) ListRepos(ctx context.Context, req *wire.ListReposRequest) (*wire.ListReposResponse, error) {
	return readCurrent(ctx, s, func(v *state.View) (*wire.ListReposResponse, error) { return v.Search.ListRepos(req, time.Now()) })
}

// GetTeam implements wire.CatalogServer.
func (s *Server) GetTeam(ctx context.Context, req *wire.GetTeamRequest) (*wire.GetTeamResponse, error) {
	return readCurrent(ctx, s, func(v *state.View) (*wire.GetTeamResponse, error) {
		return v.Identity.TeamPage(req), nil
	})
}

// ListTeams implements wire.CatalogServer.
func (s *Server) ListTeams(ctx context.Context, req *wire.ListTeamsRequest) (*wire.ListTeamsResponse, error) {
	return readCurrent(ctx, s, func(v *state.View) (*wire.ListTeamsResponse, error) { return v.Identity.ListTeams(req), nil })
}

// ListFormerNames implements wire.CatalogServer.
func (s *Server) ListFormerNames(ctx context.Context, req *wire.ListFormerNamesRequest) (*wire.ListFormerNamesResponse, error) {
	return readCurrent(ctx, s, func(v *state.View) (*wire.ListFormerNamesResponse, error) { return v.Repos.ListFormerNames(req), nil })
}

// ListTokens implements wire.CatalogServer.
func (s *Server) ListTokens(ctx context.Context, req *wire.ListTokensRequest) (*wire.ListTokensResponse, error) {
	return readCurrent(ctx, s, func(v *state.View) (*wire.ListTokensResponse, error) {
		return v.Identity.ListTokens(req, time.Now()), nil
	})
}

// ListWatches implements wire.CatalogServer.
func (s *Server) ListWatches(ctx context.Context, req *wire.ListWatchesRequest) (*wire.ListWatchesResponse, error) {
	return readFor(ctx, s, req.Credentials, func(v *state.View) (*wire.ListWatchesResponse, error) { return v.Watches.List(req, time.Now()) })
}

// Identify implements wire.CatalogServer.
func (s *Server) Identify(ctx context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	var confirmed bool
	return readAfter(s, func(r *replica) error {
		confirmed = r.confirmation.confirmed.Load()
		return r.follower.CatchUp(ctx)
	}, func(v *state.View) (*wire.IdentifyResponse, error) {
		resp := v.Identity.Identify(req, time.Now())
		// A log that was rolled back lacks good tokens.
		for _, owner := range resp.Owners {
			owner.Unsure = owner.Unsure || !owner.Live && !confirmed
		}
		return resp, nil
	})
}

// GetCheckpoints implements wire.CatalogServer.
func (s *Server) GetCheckpoints(ctx context.Context, req *wire.GetCheckpointsRequest) (*wire.GetCheckpointsResponse, error) {
	return readCurrent(ctx, s, func(v *state.View) (*wire.GetCheckpointsResponse, error) {
		return v.GetCheckpoints(req), nil
	})
}

// GetMap implements wire.CatalogServer.
func (s *Server) GetMap(ctx context.Context, req *wire.GetMapRequest) (*wire.Map, error) {
	return readAfter(s, func(r *replica) error {
		return r.follower.Until(ctx, func() bool { return r.state.Meta().MapEpoch > req.After })
	}, func(v *state.View) (*wire.Map, error) { return v.Placement.Map(), nil })
}

// GetAccess implements wire.CatalogServer.
func (s *Server) GetAccess(_ *wire.GetAccessRequest, stream grpc.ServerStreamingServer[wire.AccessPage]) error {
	r, err := s.replica()
	if err == nil {
		err = r.follower.CatchUp(stream.Context())
	}
	if err != nil {
		return err
	}
	return r.state.Access().Copy(stream.Send)
}

// Follow implements wire.CatalogServer.
func (s *Server) Follow(req *wire.FollowRequest, stream grpc.ServerStreamingServer[wire.Updates]) error {
	if err := s.checkReached(stream.Context(), req.After); err != nil {
		return err
	}
	for after := req.After; ; {
		updates, err := readAfter(s, func(r *replica) error { return r.follower.Reach(stream.Context(), after+1) },
			func(v *state.View) ([]*wire.Update, error) { return v.Updates(after) })
		if err == nil {
			err = stream.Send(&wire.Updates{List: updates})
		}
		if err != nil {
			return err
		}
		after = updates[len(updates)-1].Epoch
	}
}

// checkReached refuses an epoch that the log has yet to reach, since that is another history's.
func (s *Server) checkReached(ctx context.Context, epoch uint64) error {
	r, err := s.replica()
	if err != nil || epoch <= r.state.Meta().Epoch {
		return err
	}
	if err := r.follower.CatchUp(ctx); err != nil {
		return err
	}
	if epoch > r.state.Meta().Epoch {
		return api.Errorf(api.CodeSnapshotExpired, "Restore from a checkpoint.", "epoch %d is of another history", epoch)
	}
	return nil
}

// Submit implements wire.CatalogServer.
func (s *Server) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	// The log may take no write just now, and the report must not wait for that.
	if cmd.GetReportLostEntry() != nil && r.confirmation.confirmed.Swap(false) {
		go r.confirmation.confirmLog()
	}
	result, err := r.submit(ctx, cmd)
	if err == nil {
		err = r.follower.CheckWriteStands(ctx)
	}
	if err != nil || result.Overtaken {
		return result, err
	}
	// A refusal waits too, as it may tell of a change that searches don't see yet.
	// The repeat of a take-over changes nothing itself, but vouches for the first.
	changesSource := cmd.GetAccept().GetTakeOver() || cmd.GetAccept().GetDropRefs() || (cmd.GetAccept() != nil && result.Version != 0)
	if changesSource || cmd.GetSetRepo() != nil || cmd.GetDeleteRepo() != nil || cmd.GetSetTeam() != nil || cmd.GetChangeTeam() != nil {
		due := min(result.Epoch, r.state.Meta().LastChange)
		err = r.follower.Until(ctx, func() bool { return r.state.Meta().Visible >= due })
	}
	return result, err
}

func (r *replica) submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	if !r.leads() {
		return r.earlierResult(cmd.Id)
	}
	if err := checkKnowsFormat(cmd); err != nil {
		return nil, err
	}
	if refusal := r.checkRoom(cmd); refusal != nil {
		return &wire.Result{Refusal: refusal}, nil
	}
	if err := r.checkKeepsOrigin(cmd); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := r.finder.CheckUploaded(ctx, cmd); err != nil {
		return nil, err
	}
	if cmd.GetAccept() != nil {
		defer observeAccept(began, time.Now())
	}
	if refused := r.checkQuota(cmd); refused != nil {
		return refused, nil
	}
	identity.DateToken(cmd.GetAddToken(), time.Now())
	return r.rightOfWay.submit(ctx, cmd, r.queue.submit)
}

// earlierResult lets a follower answer the hedge of a command that has landed. The leader
// answers only once its own disk has the command, and that disk may be the slow one.
func (r *replica) earlierResult(id []byte) (result *wire.Result, _ error) {
	err := r.follower.Read(func(v *state.View) error {
		result = v.ResultOf(id)
		return nil
	})
	if err != nil || result == nil {
		return nil, follower.ErrNotLeader
	}
	synced := make(chan struct{})
	go r.answerOnceSynced(func() { close(synced) })
	<-synced
	return result, nil
}

// Pin implements wire.CatalogServer.
func (s *Server) Pin(_ context.Context, req *wire.PinRequest) (*wire.Empty, error) {
	return s.tellLeader(func(l *leader.Leader) { l.Pin(time.Now(), req) })
}

// Report implements wire.CatalogServer.
func (s *Server) Report(_ context.Context, req *wire.Reports) (*wire.Feeders, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	if req.Caller != "" {
		r.sought.noteCaller(time.Now(), req.Caller, req.Answered)
		return &wire.Feeders{}, nil
	}
	meta := r.state.Meta()
	history := meta.Cluster.History()
	if req.Feeder != "" {
		r.sought.note(time.Now(), req.Feeder, req.Answered)
	}
	feeders := &wire.Feeders{StandingIn: r.standsIn(), Catalogs: r.scrubClaim.running()}
	_, err = s.tellLeader(func(l *leader.Leader) {
		now := time.Now()
		feeders.Addresses = l.Feeders(now, req.Feeder)
		feeders.Zones = r.gateways.note(req, feeders.Addresses)
		for _, report := range req.List {
			if report.History != history {
				// It tells nothing of this log's replicas. A process that holds none names no history.
				report = &wire.NodeReport{
					Node: report.Node, Version: report.Version, Format: report.Format, Unreached: report.Unreached, Started: report.Started, FreeBytes: report.FreeBytes,
				}
			}
			l.Report(now, report)
		}
	})
	if len(feeders.Addresses) == 0 && r.stale() {
		return nil, follower.ErrNotLeader // The gateways may be calling another that stands in.
	}
	return feeders, err
}

func (s *Server) tellLeader(f func(*leader.Leader)) (*wire.Empty, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	if r.standIn(f) {
		return &wire.Empty{}, nil
	}
	// A leader that is cut off from etcd doesn't know that it was deposed.
	if r.stale() {
		return nil, follower.ErrNotLeader
	}
	defer r.queue.poke()
	return &wire.Empty{}, r.asLeader(f)
}

// Status implements wire.CatalogServer.
func (s *Server) Status(ctx context.Context, _ *wire.Empty) (status *wire.ClusterStatus, err error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	if err := r.follower.CatchUp(ctx); err != nil {
		return nil, err
	}
	describe := func(l *leader.Leader) {
		if l.AwaitsReports(time.Now()) {
			err = rpc.Unavailable("the leader is waiting for the shard processes' reports")
			return
		}
		err = r.follower.Read(func(v *state.View) error {
			status = l.Status(time.Now(), v)
			if len(r.guard.Unchecked()) > 0 {
				status.Renewing++
			}
			status.LastBackup, status.FollowedUntil = r.backups.last.Load(), r.backups.followed.Load()
			status.Format, status.Gateways = v.Meta().Format, r.gateways.releases(l.Feeders(time.Now(), ""))
			return nil
		})
	}
	if r.asLeader(describe) != nil && !r.standIn(describe) {
		return nil, follower.ErrNotLeader
	}
	if err != nil {
		return nil, err
	}
	// This takes a step for each sync, and needs no lock that the log waits for.
	return status, r.follower.Read(func(v *state.View) error {
		status.Mirrors = v.Search.Mirrors(time.Now())
		return nil
	})
}

// FindObject implements wire.CatalogServer.
func (s *Server) FindObject(ctx context.Context, req *wire.ObjectName) (*wire.Empty, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, r.finder.Find(ctx, []string{req.Name})
}
