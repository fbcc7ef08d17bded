package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// Gather stores this machine's disks under its name, for the run that will decide. It decides nothing itself, so machines
// may call it in any order, at the same time and more than once. It returns the cluster's id, and how many disks it has stored.
func Gather(ctx context.Context, config Config) (cluster string, stored int, _ error) {
	s, err := takeSurvey(ctx, config)
	if err != nil {
		return "", 0, err
	}
	if err := s.checkStopped(ctx); err != nil {
		return "", 0, err
	}
	note, err := s.handIn(ctx, s.own, nil)
	return s.cluster, len(note.Disks), err
}

// handIn uploads disks of this machine, and then the note that names them. It doesn't upload again those that are among uploaded.
func (s *survey) handIn(ctx context.Context, own, uploaded []disk) (note archive.Gathered, err error) {
	note = archive.Gathered{Host: s.config.Host, Hosts: s.config.Hosts, Seen: s.listing.Ends()}
	for _, earlier := range s.notes {
		note.Turn = max(note.Turn, earlier.Turn+1)
	}
	for len(own) > 0 {
		var d disk
		d, own = own[0], own[1:]
		same := slices.IndexFunc(uploaded, func(u disk) bool { return bytes.Equal(u.meta.Hash, d.meta.Hash) })
		if same >= 0 {
			d.uploaded = uploaded[same].uploaded
		} else {
			d.uploaded, own, err = s.upload(ctx, d, own)
		}
		if unusable(err) {
			slog.Warn("passing over a catalog's disk", "disk", d.name, "reason", err)
			err = nil
			continue
		}
		if err != nil {
			return note, err
		}
		meta, badMeta := d.meta.MarshalVT()
		files, badFiles := d.uploaded.MarshalVT()
		if err := errors.Join(badMeta, badFiles); err != nil {
			return note, err
		}
		note.Disks = append(note.Disks, archive.GatheredDisk{Meta: meta, Checkpoint: files})
	}
	note.Name, err = archive.WriteGathered(ctx, s.config.Store, s.cluster, s.listing.Newest().Last, note)
	return note, err
}

// upload stores a disk of this machine. It also returns those of the others that have entries which this one lacks.
func (s *survey) upload(ctx context.Context, d disk, others []disk) (_ *wire.Checkpoint, left []disk, err error) {
	h := &history{}
	h.dir, err = os.MkdirTemp(s.config.Work, "catalog-")
	if err != nil {
		return nil, others, err
	}
	defer h.close()
	h.State, err = state.Open(vfs.Default, d.path)
	if err != nil {
		return nil, others, err
	}
	uploaded, err := h.checkpoint(ctx, archive.ForDisks(s.config.Store, s.listing.Newest().Last), nil)
	if err != nil {
		return nil, others, err
	}
	err = h.Read(func(v *state.View) error {
		left = slices.DeleteFunc(slices.Clone(others), func(other disk) bool { return other.isPartOf(v) })
		return nil
	})
	return uploaded, left, err
}

// gatheredDisks returns the disks that some notes name.
func gatheredDisks(notes []archive.Gathered) (disks []disk, _ error) {
	for _, note := range notes {
		for _, stored := range note.Disks {
			d := disk{name: "the catalog's disk of " + note.Host, host: note.Host, turn: note.Turn, meta: &wire.Meta{}, uploaded: &wire.Checkpoint{}}
			if err := errors.Join(d.meta.UnmarshalVT(stored.Meta), d.uploaded.UnmarshalVT(stored.Checkpoint)); err != nil {
				return nil, fmt.Errorf("%s: %w", note.Name, err)
			}
			disks = append(disks, d)
		}
	}
	return disks, nil
}

// checkAllGathered fails if a host of etcd or a catalog has neither handed its disks in since the cluster last ran, nor been given up.
// current holds the notes that are that recent.
func checkAllGathered(config Config, current []archive.Gathered) error {
	expected, present := slices.Clone(config.Hosts), []string{config.Host}
	for _, note := range current {
		expected, present = append(expected, note.Hosts...), append(present, note.Host)
	}
	slices.Sort(expected)
	expected = slices.Compact(expected)
	missing := slices.DeleteFunc(expected, func(host string) bool { return slices.Contains(present, host) || slices.Contains(config.Lost, host) })
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s.\n"+
		"A catalog's disk there may have writes that nothing else has. Stop Spur on each, run\n"+
		"`spur recover --data DIR --gather --accept-loss` there, and then run this again.\n"+
		"If a host is gone or can't be reached, keep it powered off, and give it up with --lost HOST",
		ErrHostsMissing, strings.Join(missing, ", "))
}
