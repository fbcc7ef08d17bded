package log

import (
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/spur-search/spur/internal/wire"
)

// QuotaFactor is how many times as much etcd's quota must be as ordinary writes may use. The rest is the catalog's reserve. It is
// so large because the quota counts etcd's file, whose free pages and compactions take much more than what is in use.
const QuotaFactor = 2

// Member is one of the servers that hold the log.
type Member struct {
	Address string
	// Answers is false for one that is down, out of reach, held back from voting, or of another etcd cluster.
	Answers bool
	// HasLeader says that it is part of a quorum.
	HasLeader, Leads bool
	// Used is the bytes of its database that are in use, and Quota those at which it stops all writes. Quota is 0 if it doesn't say.
	Used, Quota int64
	// Release is nil unless it is `spur etcd`, and answers.
	Release *wire.Release
}

// Members asks each member about itself, which needs no quorum. It waits for a silent one until ctx ends.
func (l *Etcd) Members(ctx context.Context) []Member {
	members, clusters := make([]Member, len(l.members)), make([]uint64, len(l.members))
	var calls sync.WaitGroup
	for i, conn := range l.members {
		calls.Go(func() {
			status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
			clusters[i] = status.GetHeader().GetClusterId()
			hasLeader := status.GetLeader() != 0
			leads := hasLeader && status.Leader == status.Header.GetMemberId()
			members[i] = Member{Address: l.addrs[i], Answers: err == nil, HasLeader: hasLeader, Leads: leads, Used: status.GetDbSizeInUse(), Quota: status.GetDbSizeQuota()}
			if err == nil && l.isWitnessed() {
				members[i].Release, _ = wire.NewWitnessClient(conn).Describe(ctx, &wire.DescribeMemberRequest{}) // It has just stopped.
			}
		})
	}
	calls.Wait()
	// A stray may have answered before the others showed it to be one. If no id is settled and they differ, any may be.
	settled := l.identity.settled.Load()
	for i, own := range clusters {
		differs := func(other uint64) bool { return other != 0 && other != own }
		if own != 0 && own != settled && slices.ContainsFunc(clusters, differs) {
			_ = l.members[i].refuse() // It is logged.
			members[i] = Member{Address: l.addrs[i]}
		}
	}
	return members
}
