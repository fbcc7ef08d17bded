package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/wire"
)

// A new replica copies a twin's files if it can, and turns to the store only if it can't. So does one that has missed a great deal.
//
// A twin's files are seconds old, where a checkpoint may be an import behind, and nothing in them has to be indexed again. And there
// are as many senders as shard processes, so a resize or a zone's rebuild takes nothing from the store, the gateways or the pushes.
//
// A copy is a saved state, just as a checkpoint is. So it proves its history, and holds its content, as any folder does when it is opened.

const (
	// copyRate is the bytes a second that a process sends for each of its cores, in all. A full replica then takes 100 s.
	copyRate = 80 << 20
	// copyBurst is two pieces. Each takes under a millisecond to read and send, so no search waits for longer.
	copyBurst = 512 << 10
	// A copy rests restPerWait times as long as requests wait beyond harmlessWait. With the longest rests, it still moves 6 MiB a second.
	restPerWait, harmlessWait, longestRest = 32, 500 * time.Microsecond, 40 * time.Millisecond
	// While searches arrive, a process begins spare copies at spareRate bytes a second on average, but pauses for under longestSparePause.
	spareRate, longestSparePause = 4 << 20, 30 * time.Second
	// A twin that fails is tried in up to copyRounds, as long as it is up. Otherwise one bad moment would send a whole resize to the store.
	copyRounds = 8
	// copyGreeting is how long a twin has to begin. After two rounds, one that has stopped is known to be down.
	copyGreeting = 2 * time.Second
	// A twin may keep a copy waiting for copySilence, which allows for its save, and earns more time at slowestCopy bytes a second.
	copySilence, slowestCopy = 30 * time.Second, 256 << 10
	// A twin that has used that up gives no copy for stalledFor. Its disk may hang, and each of its shards would wait as long.
	stalledFor = 2 * time.Minute
	// Copying a byte is over copyGain times as quick as indexing it.
	copyGain = 16
	// A replica that replays the log asks for a shortcut after firstShortcut, when most have caught up, and then ever more rarely.
	firstShortcut, rarestShortcut = 2 * time.Second, 30 * time.Second
)

var errDeclined = errors.New("the twin has no replica that is worth copying")

// SendCopy implements wire.ReplicasServer.
func (n *Node) SendCopy(req *wire.CopyRequest, stream grpc.ServerStreamingServer[wire.CopyPiece]) error {
	r, err := n.openReplica(req.Shard)
	greeting := &wire.CopyPiece{Declined: err != nil || !r.isWorthCopying(req)}
	if !greeting.Declined {
		greeting.Size, greeting.HasRoom = r.engine.Stats().IndexBytes, r.hasRoom()
		if req.LacksRoom {
			r.space.twinLackedRoom.Store(new(time.Now()))
		}
	}
	if err := stream.Send(greeting); err != nil || greeting.Declined || req.OnlyAsks {
		return err
	}
	err = sendCopy(stream.Context(), &r.engine.Folder, func(piece *wire.CopyPiece) error {
		if err := n.copying.WaitN(stream.Context(), len(piece.Data)); err != nil {
			return err
		}
		if err := n.letSearchesPass(stream.Context()); err != nil {
			return err
		}
		return stream.Send(piece)
	})
	r.life.retire(err)
	return err
}

// letSearchesPass comes before each piece, at both ends. It takes a turn as other upkeep does. But most of a piece's cost is
// in other threads and in the kernel, where no turn counts it. So it also rests, while searches wait for the process's cores.
func (n *Node) letSearchesPass(ctx context.Context) error {
	if sched.Process.ExpectsRequests() {
		wait.Sleep(ctx, restAfter(n.probe.Wait()))
	}
	return sched.Process.Whole(ctx, sched.Uploading, func() error { return nil })
}

func restAfter(coreWait time.Duration) time.Duration {
	return min(max(0, restPerWait*(coreWait-harmlessWait)), longestRest)
}

// isWorthCopying is false if the asker lacks little, and so for any tiny shard. Its checkpoints never wait, so they are recent, and a restore also checks them.
// An asker that lacks room wants the replica for being small.
func (r *replica) isWorthCopying(req *wire.CopyRequest) bool {
	isFit := r.feed.history == req.History && req.Format == release.ShardFormat && r.position.proved.Load()
	lacksMuch := r.engine.Stats().ContentBytes > req.ContentBytes+req.ContentBytes/copyGain+freeBytes
	return isFit && (lacksMuch || req.LacksRoom) && r.position.applied.Load() >= req.Epoch
}

// sendCopy saves a folder and sends its files. It opens them all first, so it has no hold on a replica that is merged or retired meanwhile.
func sendCopy(ctx context.Context, folder *shard.Folder, send func(*wire.CopyPiece) error) error {
	saved, err := folder.Save(ctx)
	if err != nil {
		return err
	}
	defer saved.Release()
	files := make([]*disk.Reader, len(saved.Files))
	for i, name := range saved.Files {
		files[i], err = saved.Open(name)
		if err != nil {
			return err
		}
		defer files[i].Close()
	}
	saved.Release()
	for i, file := range files {
		if err := send(&wire.CopyPiece{Name: saved.Files[i], Size: uint64(file.Size())}); err != nil {
			return err
		}
		if err := file.Stream(func(data []byte) error { return send(&wire.CopyPiece{Data: data}) }); err != nil {
			return err
		}
	}
	return nil
}

// seekShortcut retires a replica that is still replaying what it missed before it was opened, if a twin is worth copying.
// Such a replica answers no search, so none is lost by that.
//
// It first replays for as long as a copy of its own files would take. So a restart costs no copy, though its twin has more dead content.
func (r *replica) seekShortcut() {
	isReplaying := r.position.isReplaying
	pauses := wait.Doubling(firstShortcut, rarestShortcut)
	wait.Sleep(r.life.ctx, time.Duration(r.engine.Stats().IndexBytes/copyRate)*time.Second)
	for isReplaying() && !r.host.shortcutFailed.Load() && wait.Sleep(r.life.ctx, pauses.NextBackOff()) && isReplaying() {
		req := &wire.CopyRequest{Epoch: r.position.firstHead, ContentBytes: r.engine.Stats().ContentBytes, OnlyAsks: true}
		err := r.host.askTwins(r.life.ctx, req, func(twin *wire.Node, _ bool) error {
			return r.host.openCopy(r.life.ctx, twin, req, func(*wire.CopyPiece, pieces) error { return nil })
		})
		if err == nil && isReplaying() {
			r.life.fail(errOutrun)
		}
	}
}

// copyReplica reports whether it has replaced the folder from a twin that has applied an epoch, or for a new half from its parent.
// If the last such folder went bad, the fault may be in its source, and it makes none.
func (r *restorer) copyReplica(kept *wire.GetCheckpointsResponse, epoch uint64) bool {
	lastWentBad := r.isCopy && errors.Is(r.unfit, shard.ErrDamaged)
	r.isCopy = !lastWentBad && (r.copyTwin(epoch) || r.cutParent(kept))
	r.isNew = r.isCopy
	return r.isCopy
}

func (r *restorer) copyTwin(epoch uint64) bool {
	req := &wire.CopyRequest{Epoch: epoch}
	for range copyRounds {
		err := r.askTwins(r.ctx, req, func(twin *wire.Node, isSpare bool) error {
			if isSpare && sched.Process.ExpectsRequests() {
				return r.copySpare(twin, req)
			}
			return r.copyFrom(twin, req)
		})
		if err == nil {
			return true
		}
		if errors.Is(err, errDeclined) || r.ctx.Err() != nil {
			break
		}
		slog.Warn("can't copy a twin", "shard", r.number, "error", err)
		if durable.IsFull(err) {
			break
		}
		wait.Sleep(r.ctx, jitter(retryPause))
	}
	return false
}

// askTwins completes a request, so that no twin which is behind the store is copied. It then calls try with each twin that is up, until
// one succeeds. A copy is spare if two are up. It returns errDeclined if none is worth another try.
func (h *host) askTwins(ctx context.Context, req *wire.CopyRequest, try func(twin *wire.Node, isSpare bool) error) error {
	kept, err := h.feed.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: h.number, WithHolders: true})
	if err != nil {
		return err
	}
	req.Shard, req.History, req.Format, req.Epoch = h.number, h.feed.history, release.ShardFormat, newestEpoch(kept.List, max(req.Epoch, kept.LogFloor))
	req.LacksRoom = req.LacksRoom || h.shortage.hasLasted(0)
	twins := slices.DeleteFunc(kept.Holders, func(holder *wire.Node) bool { return holder.Name == h.feed.Self.Name })
	rand.Shuffle(len(twins), func(i, j int) { twins[i], twins[j] = twins[j], twins[i] })
	failure := errDeclined
	for _, twin := range twins {
		err := try(twin, len(twins) >= 2)
		if err == nil {
			return nil
		}
		isOlderRelease := status.Code(err) == codes.Unimplemented
		if !errors.Is(err, errDeclined) && !isOlderRelease {
			failure = fmt.Errorf("%s: %w", twin.Name, err)
		}
	}
	return failure
}

// newestEpoch returns the highest of an epoch and those of some checkpoints.
func newestEpoch(list []*wire.Checkpoint, epoch uint64) uint64 {
	for _, c := range list {
		epoch = max(epoch, c.Epoch)
	}
	return epoch
}

// pieces returns the next piece of a copy, and io.EOF after the last.
type pieces func() (*wire.CopyPiece, error)

// openCopy calls take unless the twin declines.
func (h *host) openCopy(ctx context.Context, twin *wire.Node, req *wire.CopyRequest, take func(greeting *wire.CopyPiece, next pieces) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(copyGreeting, cancel)
	defer silence.Stop()
	stream, err := wire.NewReplicasClient(h.feed.Pool.Conn(twin.Address)).SendCopy(ctx, req)
	if err != nil {
		return err
	}
	greeting, err := stream.Recv()
	silence.Stop()
	if err != nil {
		return err
	}
	if greeting.Declined {
		return errDeclined
	}
	next := whileQuick(stream.Recv, func() {
		h.feed.stalledTwins.add(twin.Name)
		cancel()
	})
	return take(greeting, func() (*wire.CopyPiece, error) {
		if err := h.feed.letSearchesPass(ctx); err != nil {
			return nil, err
		}
		return next()
	})
}

// whileQuick calls giveUp once a twin has been silent, or very slow, for too long. Only the time that is spent waiting for it counts.
func whileQuick(next pieces, giveUp func()) pieces {
	patience := copySilence
	return func() (*wire.CopyPiece, error) {
		began := time.Now()
		defer time.AfterFunc(patience, giveUp).Stop()
		piece, err := next()
		earned := time.Duration(len(piece.GetData())) * time.Second / slowestCopy
		patience = min(copySilence, patience-time.Since(began)+earned)
		return piece, err
	}
}

// stalledTwins has, by their names, when processes last stalled a copy. The zero value has none.
type stalledTwins struct{ since sync.Map }

func (s *stalledTwins) add(name string) { s.since.Store(name, time.Now()) }

func (s *stalledTwins) has(name string) bool {
	since, found := s.since.Load(name)
	return found && time.Since(since.(time.Time)) < stalledFor
}

// copySpare is copyFrom for a replica that can wait. A process makes one such copy at a time, after a pause of random length.
//
// A copy fills both cores for a moment, and so do the replay and the warming after it. Searches then turn to twins. But in a
// resize every process has copies to make, so without the pauses all twins would be as busy.
func (r *restorer) copySpare(twin *wire.Node, req *wire.CopyRequest) error {
	question := proto.CloneOf(req)
	question.OnlyAsks = true
	var size uint64
	err := r.openCopy(r.ctx, twin, question, func(greeting *wire.CopyPiece, _ pieces) error {
		size = greeting.Size
		return nil
	})
	if err != nil {
		return err
	}
	return r.feed.spareCopies.take(r.ctx, size, func() error { return r.copyFrom(twin, req) })
}

// sparseTurns lets one copy through at a time.
type sparseTurns struct{ turn *semaphore.Weighted }

// take calls do in its turn, after a pause that suits a replica of some bytes.
func (s sparseTurns) take(ctx context.Context, bytes uint64, do func() error) error {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.turn.Release(1)
	longest := min(2*float64(bytes)/spareRate, longestSparePause.Seconds())
	if !wait.Sleep(ctx, time.Duration(rand.Float64()*longest*float64(time.Second))) {
		return ctx.Err()
	}
	return do()
}

func (r *restorer) copyFrom(twin *wire.Node, req *wire.CopyRequest) error {
	if err := r.feed.copies.Acquire(r.ctx, 1); err != nil {
		return err
	}
	defer r.feed.copies.Release(1)
	if r.feed.stalledTwins.has(twin.Name) {
		return errDeclined
	}
	return r.openCopy(r.ctx, twin, req, func(greeting *wire.CopyPiece, next pieces) error {
		release, err := r.claimFolder(room.Copies, folderSize{greeting.Size, greeting.Size, 0})
		if err != nil {
			return err
		}
		defer release()
		slog.Info("copying a twin", "shard", r.number, "twin", twin.Name)
		began := time.Now()
		err = checkpoint.ReplaceWith(r.dir, func(partial string) error {
			if err := receiveCopy(partial, next); err != nil {
				return err
			}
			return r.adopt(partial)
		})
		if err == nil {
			slog.Info("copied a twin", "shard", r.number, "took", time.Since(began).Round(time.Millisecond))
		}
		return err
	})
}

// adopt readies a whole copy to take the folder's place. The twin may have been ahead of this process's table, which no folder may be.
func (r *restorer) adopt(copied string) error {
	contents, err := shard.Inspect(copied)
	if err != nil {
		return err
	}
	if err := r.awaitTable(contents.Epoch); err != nil {
		return err
	}
	return r.rescue(copied)
}

// receiveCopy makes dir a durable folder of the files that sendCopy sent.
func receiveCopy(dir string, next pieces) error {
	if err := emptyFolder(dir); err != nil {
		return err
	}
	for {
		file, err := next()
		if errors.Is(err, io.EOF) {
			return durable.Sync(dir)
		}
		if err != nil {
			return err
		}
		if !filepath.IsLocal(file.Name) {
			return fmt.Errorf("%q can't be a replica's file", file.Name)
		}
		err = disk.Local().Path(dir).Join(file.Name).WriteWith(func(w io.Writer) error { return receiveFile(w, file.Size, next) })
		if err != nil {
			return fmt.Errorf("copy %s: %w", file.Name, err)
		}
	}
}

func emptyFolder(dir string) error { return errors.Join(os.RemoveAll(dir), durable.MkdirAll(dir)) }

func receiveFile(w io.Writer, size uint64, next pieces) error {
	for left := size; left > 0; {
		piece, err := next()
		if err != nil {
			return err
		}
		if piece.Name != "" || uint64(len(piece.Data)) > left {
			return errors.New("its pieces don't add up to its size")
		}
		if _, err := w.Write(piece.Data); err != nil {
			return err
		}
		left -= uint64(len(piece.Data))
	}
	return nil
}
