package node

import (
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// filesAtOnce keeps a message under 4 MB, even of the longest paths.
const filesAtOnce = 900

// ListFiles implements wire.ReplicasServer.
func (n *Node) ListFiles(req *wire.ListFilesRequest, stream grpc.ServerStreamingServer[wire.Slice]) error {
	ready := n.ready(stream.Context(), []uint32{req.Shard}, req.History, req.Epoch, req.Hash)
	if len(ready) == 0 || ready[0].mayMislead(req.Epoch) {
		return api.Errorf(api.CodeUnavailable, "Ask another replica.", "shard %d isn't serving here", req.Shard)
	}
	some := &wire.Slice{}
	err := ready[0].engine.Files(req.Epoch, req.Repo, func(op *wire.Op) error {
		some.Ops = append(some.Ops, op)
		if len(some.Ops) < filesAtOnce {
			return nil
		}
		full := some
		some = &wire.Slice{}
		return stream.Send(full)
	})
	if err != nil {
		ready[0].life.retire(err)
		return err
	}
	return stream.Send(some)
}

// mayMislead reports whether the replica may lack a repository that a request,
// begun when this epoch was the visible one, doesn't know to be damaged.
func (r *replica) mayMislead(visible uint64) bool { return visible < r.lastLoss.Load() }
