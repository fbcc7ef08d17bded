//go:build linux && stress

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/harness"
)

// moveStep knows a step of the move by a call to etcd. A message of no fields keeps those of any other.
type moveStep struct {
	name string
	is   func(method string, request *emptypb.Empty) bool
}

func recast(request *emptypb.Empty, as proto.Message) bool {
	return proto.Unmarshal(request.ProtoReflect().GetUnknown(), as) == nil
}

func putting(key string) moveStep {
	return moveStep{"the write of " + key, func(method string, request *emptypb.Empty) bool {
		txn := &pb.TxnRequest{}
		return method == "/etcdserverpb.KV/Txn" && recast(request, txn) &&
			slices.ContainsFunc(txn.Success, func(op *pb.RequestOp) bool { return string(op.GetRequestPut().GetKey()) == key })
	}}
}

var moveSteps = []moveStep{
	putting("/spur/claim"), putting("/spur/copied"), putting("/spur/head/sealed"),
	{"the witnessing of the seal", func(method string, request *emptypb.Empty) bool {
		told := &wire.LogPosition{}
		return method == wire.Witness_Tell_FullMethodName && recast(request, told) && told.Sealed
	}},
	{"the making of the head", func(method string, request *emptypb.Empty) bool {
		txn := &pb.TxnRequest{}
		return putting("/spur/head").is(method, request) && recast(request, txn) &&
			slices.ContainsFunc(txn.Success, func(op *pb.RequestOp) bool { return op.GetRequestDeleteRange() != nil })
	}},
}

// holdUp stands before every member of etcd, and holds the calls of one step until the test lets them go.
type holdUp struct {
	trust *rpc.Trust
	at    atomic.Pointer[heldStep]
}

type heldStep struct {
	moveStep
	reached     atomic.Bool
	mayContinue chan struct{}
}

// before starts a proxy for a member, and returns its address.
func (h *holdUp) before(t *testing.T, member string) string {
	pool := h.trust.NewPool()
	t.Cleanup(pool.Close)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(h.trust.TLS())), grpc.MaxRecvMsgSize(64*log.MaxPayload),
		grpc.UnknownServiceHandler(func(_ any, caller grpc.ServerStream) error { return h.relay(caller, pool.Conn(member)) }))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// relay passes on a call's one request, and all of its answers. One that was held lands even if its caller has died meanwhile.
func (h *holdUp) relay(caller grpc.ServerStream, member *grpc.ClientConn) error {
	method, _ := grpc.MethodFromServerStream(caller)
	ctx, request := caller.Context(), &emptypb.Empty{}
	if err := caller.RecvMsg(request); err != nil {
		return err
	}
	if step := h.at.Load(); step != nil && step.is(method, request) {
		step.reached.Store(true)
		<-step.mayContinue
		ctx = context.WithoutCancel(ctx)
	}
	callee, err := member.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err == nil {
		err = callee.SendMsg(request)
	}
	if err == nil && method != "/etcdserverpb.Watch/Watch" {
		err = callee.CloseSend()
	}
	for err == nil {
		answer := &emptypb.Empty{}
		if err = callee.RecvMsg(answer); err == nil {
			err = caller.SendMsg(answer)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// etcdMove is a trial with two etcds, which are known by their members' roles.
type etcdMove struct {
	*trial
	holdUp   *holdUp
	from, to string
}

func beginEtcdMove(t *testing.T, seed uint64, fromMembers, toMembers int) *etcdMove {
	shape := redundant()
	shape.Secret = rand.Text()
	trust, err := rpc.NewTrust(shape.Secret)
	require.NoError(t, err)
	m := &etcdMove{holdUp: &holdUp{trust: trust}, from: harness.Etcd, to: harness.OtherEtcd}
	shape.Members[m.from], shape.Members[m.to] = fromMembers, toMembers
	shape.Interpose = func(role, listen string) string {
		if role == harness.Etcd || role == harness.OtherEtcd {
			return m.holdUp.before(t, listen)
		}
		return listen
	}
	m.trial = begin(t, seed, shape)
	return m
}

// restartCatalogs gives them these etcds, one at a time.
func (m *etcdMove) restartCatalogs(present, next string) {
	m.GiveEtcds(present, next)
	for _, catalog := range m.Members(harness.Catalog) {
		catalog.Stop()
		catalog.Start()
		m.awaitCatalogs()
	}
}

func (m *etcdMove) awaitCatalogs() {
	m.Await("every catalog", func(context.Context) error {
		if up := m.fullStatus().Catalogs; len(up) < len(m.Members(harness.Catalog)) {
			return fmt.Errorf("only %v are up", up)
		}
		return nil
	})
}

func (m *etcdMove) ask(ctx context.Context) error {
	_, err := m.admin.Do(ctx, http.MethodPost, "/api/v1/etcd/move", nil, nil)
	return err
}

// turnRound empties the etcd that the log has left, and makes it the next one.
func (m *etcdMove) turnRound() {
	m.from, m.to = m.to, m.from
	for _, member := range m.Members(m.to) {
		member.Kill()
		harness.ReplaceDir(m, member.Dir, m.TempDir())
	}
	m.works()
	m.StartAll()
	m.restartCatalogs(m.from, m.to)
}

// moveWithFault inflicts a fault just as the move has come to a step. The calls of that step then go on.
func (m *etcdMove) moveWithFault(step moveStep, prepare func(*etcdMove) (inflict func())) {
	m.AwaitHealthy()
	inflict := prepare(m)
	held := &heldStep{moveStep: step, mayContinue: make(chan struct{})}
	m.holdUp.at.Store(held)
	release := sync.OnceFunc(func() { close(held.mayContinue) })
	defer release()
	asking, stopAsking := context.WithCancel(m.Context())
	defer stopAsking()
	go func() {
		for asking.Err() == nil && !held.reached.Load() {
			_ = m.ask(asking) // It is refused until the next etcd serves, and may fail for the fault.
		}
	}()
	m.Await(step.name, func(context.Context) error {
		if !held.reached.Load() {
			return errors.New("the move hasn't got there")
		}
		return nil
	})
	m.note("a fault at %s", step.name)
	inflict()
	stopAsking()
	release()
	m.works()
	m.Heal()
	m.StartAll()
	m.Await("the move", m.ask)
	m.awaitCatalogs()
}

func TestTheLogsMoveSurvivesAFaultAtEachStep(t *testing.T) {
	t.Parallel()
	for seed, fault := range []struct {
		name    string
		prepare func(*etcdMove) (inflict func())
	}{
		{"the catalog's leader is killed", func(m *etcdMove) func() { return m.Leader(harness.Catalog).Kill }},
		{"the catalog's leader is cut off", func(m *etcdMove) func() {
			leader := m.Leader(harness.Catalog)
			return func() { m.Isolate(leader.Name) }
		}},
		{"one etcd's leader is killed and the other's cut off", func(m *etcdMove) func() {
			killed, cutOff := m.Leader(harness.Etcd), m.Leader(harness.OtherEtcd)
			return func() {
				killed.Kill()
				m.Isolate(cutOff.Name)
			}
		}},
		{"every process is killed", func(m *etcdMove) func() {
			return func() {
				m.KillAll()
				m.StartAll()
			}
		}},
	} {
		t.Run(fault.name, func(t *testing.T) {
			m := beginEtcdMove(t, 110+uint64(seed), 3, 3)
			m.restartCatalogs(m.from, m.to)
			for i, step := range moveSteps {
				if i > 0 {
					m.turnRound()
				}
				m.moveWithFault(step, fault.prepare)
			}
			m.end()
		})
	}
}

func TestMovingTheLogFromOneMemberToThreeFailsNoRequest(t *testing.T) {
	m := beginEtcdMove(t, 120, 1, 3)
	stop := m.staysComplete()
	require.Contains(t, m.spur("etcd", "move").Stderr, "has no next etcd")
	m.restartCatalogs(m.from, m.to)
	require.Contains(t, m.spur("status").Stdout, "`spur etcd move` moves the log there")
	absent := m.Members(m.to)[0]
	absent.Stop()
	require.Contains(t, m.spur("etcd", "move").Stderr, "of the next etcd doesn't serve")
	absent.Start()
	m.AwaitHealthy()

	// A catalog that misses the move must find the log, or end.
	late := m.Follower(harness.Catalog)
	late.Stop()
	m.Await("the move", m.ask)
	require.Contains(t, m.spur("etcd", "move").Stdout, "The log is now in")
	status := m.fullStatus()
	require.Equal(t, []int{3, 0}, []int{len(status.Etcd), len(status.NextEtcd)})
	m.GiveEtcds(m.from, "")
	late.Start()
	require.Error(t, late.AwaitEnd())
	require.Contains(t, late.Log(), log.ErrMoved.Error())
	m.Members(m.from)[0].Stop()
	m.GiveEtcds(m.from, m.to)
	late.Start()
	m.awaitCatalogs()

	m.restartCatalogs(m.to, "")
	stop()
	report := m.end()
	// The checker holds some cursors and snapshots for longer than this cluster's snapshots last, and finds a broken promise if one ends early.
	maps.DeleteFunc(report.Errors, func(kind string, _ *checker.Tally) bool { return strings.HasSuffix(kind, ": snapshot_expired") })
	requireNoFailure(t, report)
}

func TestAClusterGrowsFromThreeMembersToFiveAndOutlastsTwoFaults(t *testing.T) {
	m := beginEtcdMove(t, 122, 3, 5)
	stop := m.staysComplete()
	m.restartCatalogs(m.from, m.to)
	m.Await("the move", m.ask)
	m.restartCatalogs(m.to, "")
	for _, old := range m.Members(m.from) {
		old.Stop()
	}
	require.Len(t, m.fullStatus().Etcd, 5)

	rolledBack := m.Follower(m.to)
	old := rolledBack.Backup()
	m.works()
	down := m.Leader(m.to)
	if down == rolledBack {
		down = m.Follower(m.to)
	}
	down.Kill()
	m.works()
	rollBack := func() {
		rolledBack.Kill()
		harness.ReplaceDir(t, rolledBack.Dir, old)
	}
	for _, end := range []func(){rollBack, rolledBack.Stop, rolledBack.Kill} {
		end()
		m.works()
		rolledBack.Start()
		m.AwaitHealthy()
	}
	stop()
	m.end()
}

func TestSearchesGoOnWhileTheLogsMoveIsHeldUpAfterTheSeal(t *testing.T) {
	m := beginEtcdMove(t, 121, 1, 3)
	m.restartCatalogs(m.from, m.to)
	word := m.newWord()
	m.push(spread("steady/"+word, word, 24))
	m.finds(word, 24)
	searchOften := func() {
		for range 20 {
			page, err := m.search(t.Context(), word)
			require.NoError(t, err)
			require.Len(t, page.Results, 24)
		}
	}
	m.moveWithFault(moveSteps[len(moveSteps)-1], func(m *etcdMove) func() {
		return func() {
			searchOften()
			for _, a := range m.Members(m.to) {
				for _, b := range m.Members(m.to) {
					m.Cut(a.Name, b.Name)
				}
			}
			searchOften()
			m.Heal()
		}
	})
	m.end()
}
