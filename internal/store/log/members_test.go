package log_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
)

// Three servers that were given the same writes stand for the members of one etcd.
func TestOneMembersBadValueIsPassedOver(t *testing.T) {
	t.Parallel()
	const second = "/spur/entries/0000000000000002"
	flip := func(at int) func([]byte) []byte {
		return func(value []byte) []byte {
			value[at] ^= 1
			return value
		}
	}
	for name, damage := range map[string]struct {
		key    string
		change func([]byte) []byte
	}{
		"an entry's hash":   {second, flip(20)},
		"an entry's format": {second, flip(0)},
		"an entry is gone":  {second, func([]byte) []byte { return nil }},
		"the head's format": {"/spur/head", flip(0)},
		"the anchor":        {"/spur/anchor", flip(0)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trust, err := rpc.NewTrust(rpc.NewSecret())
			require.NoError(t, err)
			pool := trust.NewPool()
			t.Cleanup(pool.Close)
			members := []string{runEtcd(t, trust, pool), runEtcd(t, trust, pool), runEtcd(t, trust, pool)}
			var want []log.Entry
			for _, addr := range members {
				l, last := log.NewEtcd(pool, []string{addr}), log.Entry{}
				want = nil
				for _, payload := range []string{"one", "two", "three"} {
					last, err = l.Append(t.Context(), last.Position, []byte(payload), []byte("start"))
					require.NoError(t, err)
					want = append(want, last)
				}
			}
			kv := pb.NewKVClient(pool.Conn(members[0]))
			stored, err := kv.Range(t.Context(), &pb.RangeRequest{Key: []byte(damage.key)})
			require.NoError(t, err)
			if value := damage.change(stored.Kvs[0].Value); value != nil {
				_, err = kv.Put(t.Context(), &pb.PutRequest{Key: []byte(damage.key), Value: value})
			} else {
				_, err = kv.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte(damage.key)})
			}
			require.NoError(t, err)

			badFirst := func() *log.Etcd { return log.NewEtcd(pool, members) }
			followed, err := follow(t.Context(), badFirst(), log.Position{}, len(want))
			require.NoError(t, err)
			require.Equal(t, want, followed)
			requireState(t, badFirst(), want[2].Position, "start")
		})
	}
}

// directRanger reads as a member reads its own keys.
type directRanger struct{ pb.KVClient }

func (r directRanger) Range(ctx context.Context, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	return r.KVClient.Range(ctx, req)
}

// A bad bit in the key of the newest head leaves a member the head before, or none.
func TestAHeadThatIsBehindTheLastEntryIsDamaged(t *testing.T) {
	t.Parallel()
	pool, addr := startEtcd(t)
	l, kv, key := log.NewEtcd(pool, []string{addr}), pb.NewKVClient(pool.Conn(addr)), []byte("/spur/head")
	check := func() error {
		_, err := log.CheckHead(t.Context(), directRanger{kv})
		return err
	}
	require.NoError(t, check())
	first, err := l.Append(t.Context(), log.Position{}, []byte("one"), nil)
	require.NoError(t, err)
	older, err := kv.Range(t.Context(), &pb.RangeRequest{Key: key})
	require.NoError(t, err)
	_, err = l.Append(t.Context(), first.Position, []byte("two"), nil)
	require.NoError(t, err)
	require.NoError(t, check())

	_, err = kv.Put(t.Context(), &pb.PutRequest{Key: key, Value: older.Kvs[0].Value})
	require.NoError(t, err)
	require.ErrorIs(t, check(), log.ErrDamaged)
	_, err = kv.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: key})
	require.NoError(t, err)
	require.ErrorIs(t, check(), log.ErrDamaged)
}

func TestAMemberOfAnotherEtcdIsPassedOver(t *testing.T) {
	t.Parallel()
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	pool := trust.NewPool()
	t.Cleanup(pool.Close)
	own, stray := runEtcd(t, trust, pool), runEtcdAt(t, trust, pool, "127.0.0.1:2")
	last, err := log.NewEtcd(pool, []string{own}).Append(t.Context(), log.Position{}, []byte("one"), nil)
	require.NoError(t, err)

	strayFirst := log.NewEtcd(pool, []string{stray, own, own})
	head, err := strayFirst.Head(t.Context())
	require.NoError(t, err)
	require.Equal(t, last.Position, head)
	for i, member := range strayFirst.Members(t.Context()) {
		require.Equal(t, i > 0, member.Answers)
	}
	for _, member := range log.NewEtcd(pool, []string{stray, own, runEtcdAt(t, trust, pool, "127.0.0.1:3")}).Members(t.Context()) {
		require.False(t, member.HasLeader, "three etcds pass for one")
	}
}
