package ingest

import (
	"context"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/wire"
)

// This file has both sides of a part's way to another gateway. See packers.

// share stores a push's last part with those of others: through a packer, or else in one of this gateway's groups.
func (o *output) share(last *part) error {
	if packer := o.in.packers.choose(last.size(), last.before.StoreMarker); packer != "" {
		packed, err := o.in.packers.send(o.ctx, packer, last.encode())
		if err == nil {
			o.packer, last.bundle, last.bundleRef = packer, nil, packed.Bundle
			o.in.placeRun(last, packed.Run)
			pushesPacked.Inc()
			return nil
		}
		if o.ctx.Err() != nil {
			return context.Cause(o.ctx)
		}
	}
	o.grouped = true
	return o.in.groups.add(last).await(o.ctx)
}

func (p *part) encode() *wire.PushPart {
	sent := &wire.PushPart{
		Before: &wire.GetRepoResponse{Cluster: p.before.Cluster, Head: p.before.Head, StoreMarker: p.before.StoreMarker, Format: p.before.Format},
		Run:    p.runBytes,
	}
	if p.bundle != nil {
		sent.Changes = p.bundle.All()
	}
	return sent
}

func decodePart(sent *wire.PushPart) *part {
	guest := &part{before: sent.Before, runBytes: sent.Run}
	if sent.Changes != nil {
		guest.bundle = bundle.NewBuilder(sent.Before.Cluster.Slicing())
		guest.bundle.AddAll(sent.Changes, 0)
	}
	return guest
}

// Packer returns what this gateway serves to others.
func (in *Ingester) Packer() wire.PackerServer { return packer{in: in} }

type packer struct {
	wire.UnimplementedPackerServer
	in *Ingester
}

func (packer) Ping(context.Context, *wire.Empty) (*wire.Empty, error) { return &wire.Empty{}, nil }

func (p packer) ReadMarker(ctx context.Context, marker *wire.StoreMarker) (*wire.Empty, error) {
	return &wire.Empty{}, archive.CheckMarker(ctx, p.in.cfg.Store, marker)
}

func (p packer) Pack(ctx context.Context, sent *wire.PushPart) (*wire.PackedPart, error) {
	if err := p.in.prover.Prove(ctx, sent.Before.GetStoreMarker(), markerOf(p.in.cfg.Catalog)); err != nil {
		return nil, err
	}
	guest := decodePart(sent)
	giveBack := p.in.budget.guests.borrow(int64(guest.size()))
	if giveBack == nil {
		return nil, rpc.Unavailable("this gateway has no room for more of the others' pushes")
	}
	joined := p.in.groups.add(guest)
	defer p.in.groups.leave()
	go func() {
		<-joined.stored // The group keeps the part even if its sender has left.
		giveBack()
	}()
	if err := joined.await(ctx); err != nil {
		return nil, err
	}
	return &wire.PackedPart{Bundle: guest.bundleRef, Run: guest.runRef}, nil
}
