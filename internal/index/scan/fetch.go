package scan

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/wire"
)

// Fetch gives the locations and lines of the wanted files that are in these shards, in the
// order asked. It leaves out a file that is no hit for the view. Otherwise it is like Search.
func Fetch[R Replica](ctx context.Context, shards []R, req *wire.FetchRequest, run Run) (*wire.FetchResponse, error) {
	resp := new(wire.FetchResponse)
	answered, err := serve(ctx, shards, req.View, run, func(j *job) error {
		byNumber := make(map[uint32]*shardView, len(j.request.shards))
		for _, s := range j.request.shards {
			byNumber[s.number] = s
		}
		j.describer.room = roomFor(req.MaxBytes)
		for _, want := range req.Wants {
			id, err := WantedBlob(want)
			if err != nil {
				return err
			}
			shard := byNumber[want.Shard]
			if shard == nil {
				continue
			}
			if j.describer.room <= 0 {
				resp.Files = append(resp.Files, &wire.File{Blob: want.Blob, Rest: want})
				continue
			}
			var file *wire.File
			shard.guard(func() { file = j.fetch(shard, id, want, req.Detail) })
			if file != nil && j.request.meter.Err() == nil {
				resp.Files = append(resp.Files, file)
			}
		}
		resp.Work = j.request.meter.Finish()
		if j.request.meter.StoppedEarly() {
			resp.OutOfBudget = true
			return nil
		}
		return j.request.meter.Err()
	})
	if err != nil {
		return nil, err
	}
	resp.Answered = answered
	return resp, nil
}

// fetch returns nil for a file that is no hit.
func (j *job) fetch(shard *shardView, id blob.ID, want *wire.Want, detail *wire.Detail) *wire.File {
	j.file.start(shard, id, found{})
	if !j.request.meter.Spend(meter.CostOfSeek) || len(j.file.best(false, 1)) == 0 {
		if want.Share > 0 {
			return &wire.File{Blob: want.Blob}
		}
		return nil
	}
	return j.describer.describe(want, detail)
}

// roomFor reads a request's limit on bytes, for which zero is none.
func roomFor(limit uint32) int { return cmp.Or(int(limit), math.MaxInt) }

// WantedBlob returns the id that a want names.
func WantedBlob(want *wire.Want) (blob.ID, error) {
	if len(want.Blob) != len(blob.ID{}) {
		return blob.ID{}, fmt.Errorf("a wanted blob's id has %d bytes", len(want.Blob))
	}
	return blob.ID(want.Blob), nil
}
