package feeder

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

func TestAProcesssOwnHostHasNoVoteOnItsReach(t *testing.T) {
	var f Feeder
	f.feeders.Store(topology.NewGateways(map[string]string{"a:7075": "", "b:7075": "", "walled:7075": ""}))
	require.ElementsMatch(t, []string{"a:7075", "b:7075"}, f.votersOn("walled:7100"))
}

func TestNoSingleGatewayDecidesAProcesssReach(t *testing.T) {
	aye, no := &wire.Reach{Reached: true}, &wire.Reach{}
	verdict := func(fromHere bool, cast ...*wire.Reach) bool {
		votes := make(chan *wire.Reach, len(cast))
		for _, vote := range cast {
			votes <- vote
		}
		return countVotes(votes, len(cast), fromHere)
	}
	require.True(t, verdict(false, no, aye, aye))
	require.True(t, verdict(false, no, aye, nil))
	require.False(t, verdict(true, aye, no, no))
	require.False(t, verdict(true, nil, no))
	require.True(t, verdict(true, nil))
	require.False(t, verdict(false))
}

// answeringProcess takes a gateway's call.
type answeringProcess struct{ wire.UnimplementedShardsServer }

func (answeringProcess) Lookup(context.Context, *wire.LookupRequest) (*wire.LookupResponse, error) {
	return &wire.LookupResponse{}, nil
}

// walledVoter would vote against a process, but it is still calling when its caller gives up.
type walledVoter struct {
	wire.UnimplementedFeederServer
	asked func()
}

func (v walledVoter) TryReach(ctx context.Context, _ *wire.ReachRequest) (*wire.Reach, error) {
	v.asked()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAVoteThatIsCutShortGivesNoVerdict(t *testing.T) {
	stream, moveAway := context.WithCancel(t.Context())
	server := grpc.NewServer()
	wire.RegisterShardsServer(server, answeringProcess{})
	wire.RegisterFeederServer(server, walledVoter{asked: moveAway})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)

	f := Feeder{config: Config{Pool: rpc.NewPool(nil)}}
	defer f.config.Pool.Close()
	f.topology.Store(topology.New(&wire.Map{}))
	// By another name, the voter is on another host than the process.
	f.feeders.Store(topology.NewGateways(map[string]string{net.JoinHostPort("localhost", port): ""}))
	f.keepVoting(stream, &wire.Node{Name: "new", Address: listener.Addr().String()}, func(bool) {
		require.NoError(t, stream.Err(), "a verdict came after the process had moved to another feeder")
	})
}
