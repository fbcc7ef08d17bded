//go:build stress

package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/test/harness"
)

func TestAFullQuotaIsRaisedOneMemberAtATime(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	for _, m := range c.members {
		m.spawn("--etcd-quota-mib", "1")
	}
	c.await(c.members...)
	c.write(5)
	harness.Eventually(t, "the quota to fill", func(ctx context.Context) error {
		head, err := c.log.Head(ctx)
		if err == nil {
			_, err = c.log.Append(ctx, head, make([]byte, 200<<10), nil)
		}
		if err != nil && strings.Contains(err.Error(), "space exceeded") {
			return nil
		}
		return errors.Join(errors.New("it hasn't"), err)
	})
	for _, m := range c.members {
		m.Stop()
		c.start(m)
	}
	c.write(5)
	c.requireNothingLost()
}

func TestTheReserveLiesAboveTheQuotaThatWasAskedFor(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	for _, m := range c.members {
		m.spawn("--etcd-quota-mib", "8")
	}
	c.await(c.members...)
	harness.Eventually(t, "each member to leave ordinary writes 8 MiB", func(ctx context.Context) error {
		for _, member := range c.log.Members(ctx) {
			if member.Quota/log.QuotaFactor != 8<<20 {
				return fmt.Errorf("%s has a quota of %d", member.Address, member.Quota)
			}
		}
		return nil
	})
}

// The default quota was once twice as high, and a file keeps the greatest size that it has had.
func TestAFileThatGrewUnderAHigherQuotaStopsNoWrites(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	m, key := c.members[0], []byte("large")
	kv := pb.NewKVClient(c.pool.Conn(m.addr))
	var revision int64
	for range 24 {
		harness.Eventually(t, "a large write", func(ctx context.Context) error {
			put, err := kv.Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, 1<<20)})
			revision = put.GetHeader().GetRevision()
			return err
		})
	}
	_, err := kv.Compact(t.Context(), &pb.CompactionRequest{Revision: revision, Physical: true})
	require.NoError(t, err)
	m.Stop()
	m.spawn("--etcd-quota-mib", "8")
	c.await(m)
	c.log = log.NewEtcd(c.pool, []string{m.addr})
	c.write(5)
}
