package log

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
)

// A lost member may be replaced by a stray: one that has founded an etcd of its own at the listed address. It answers at once, that the log
// is empty and that every append conflicts. So each answer must be of the etcd that has the log, by the id in its header.

var errStray = errors.New("it is of another etcd cluster than the other members; stop it, empty its folder, and give it their list of members")

// strayComplaints spaces the warnings, since every call may meet the stray.
var strayComplaints = rate.Sometimes{Interval: 30 * time.Second}

// identity is which etcd cluster the listed members are meant to be.
type identity struct {
	// said has the id that each member last gave.
	said *votes
	// settled is the id that a majority last gave, or else that of the first member that had a head. It is zero until then.
	settled atomic.Uint64
}

// admits takes the id in a member's answer.
func (i *identity) admits(member int, cluster uint64) bool {
	if i.said.add(member, strconv.FormatUint(cluster, 16)) {
		i.settled.Store(cluster)
	}
	settled := i.settled.Load()
	return settled == 0 || settled == cluster
}

// memberConn fails the calls that a stray has answered.
type memberConn struct {
	*grpc.ClientConn
	index    int
	address  string
	identity *identity
}

func (m *memberConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if err := m.ClientConn.Invoke(ctx, method, request, reply, options...); err != nil {
		return err
	}
	answer, hasHeader := reply.(interface{ GetHeader() *pb.ResponseHeader })
	if !hasHeader || m.identity.admits(m.index, answer.GetHeader().GetClusterId()) {
		return nil
	}
	return m.refuse()
}

func (m *memberConn) refuse() error {
	strayComplaints.Do(func() { slog.Error("passing over a member of etcd", "member", m.address, "reason", errStray) })
	return fmt.Errorf("%s: %w", m.address, errStray)
}
