package log

import (
	"context"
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
	// Answers is false for one that is down, out of reach, or held back from voting.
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
	members := make([]Member, len(l.members))
	var calls sync.WaitGroup
	for i, conn := range l.members {
		calls.Go(func() {
			status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
			hasLeader := status.GetLeader() != 0
			leads := hasLeader && status.Leader == status.Header.GetMemberId()
			members[i] = Member{Address: l.addrs[i], Answers: err == nil, HasLeader: hasLeader, Leads: leads, Used: status.GetDbSizeInUse(), Quota: status.GetDbSizeQuota()}
			if err == nil && l.isWitnessed() {
				members[i].Release, _ = wire.NewWitnessClient(conn).Describe(ctx, &wire.DescribeMemberRequest{}) // It has just stopped.
			}
		})
	}
	calls.Wait()
	return members
}
