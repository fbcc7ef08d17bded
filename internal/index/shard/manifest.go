package shard

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/index/shard/locations"
	"github.com/spur-search/spur/internal/wire"
)

// manifest is one saved state of a shard: see docs/formats/shard.md.
type manifest struct {
	progress
	Segments []savedSegment
	Runs     []savedRun
	// Pending holds an encoded wire.Push each.
	Pending [][]byte
}

type savedPart struct {
	Name string
	Made time.Time
}

type savedSegment struct {
	savedPart
	Promoted promotions `json:",omitempty"`
}

type savedRun struct {
	savedPart
	Stamp uint64 `json:",omitempty"`
}

// manifestHeader gives the version and the CRC-32 of the JSON that follows.
const manifestHeader = "spur-shard 1 %08x\n"

var partName = regexp.MustCompile(`^[a-z2-7]{16}$`)

func newManifest(snap snapshot, pending []*wire.Push) (*manifest, error) {
	m := &manifest{progress: snap.progress}
	for _, c := range snap.contents {
		m.Segments = append(m.Segments, savedSegment{savedPart{c.name, c.made}, c.promoted})
	}
	for _, r := range snap.runs {
		m.Runs = append(m.Runs, savedRun{savedPart{r.name, r.made}, r.Stamp()})
	}
	for _, push := range pending {
		encoded, err := push.MarshalVT()
		if err != nil {
			return nil, err
		}
		m.Pending = append(m.Pending, encoded)
	}
	return m, nil
}

func (m *manifest) encode() ([]byte, error) {
	body, err := json.Marshal(m)
	return withHeader(body), err
}

func withHeader(body []byte) []byte {
	return append(fmt.Appendf(nil, manifestHeader, crc32.ChecksumIEEE(body)), body...)
}

func decodeManifest(data []byte) (*manifest, error) {
	_, body, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(data, withHeader(body)) {
		return nil, fmt.Errorf("%w: the manifest has a bad checksum or an unknown version", ErrDamaged)
	}
	m := new(manifest)
	if err := json.Unmarshal(body, m); err != nil {
		return nil, fmt.Errorf("%w: manifest: %w", ErrDamaged, err)
	}
	for _, s := range m.Segments {
		for tier, docs := range s.Promoted {
			if tier >= locations.Tiers || !slices.IsSorted(docs) {
				return nil, fmt.Errorf("%w: the manifest has bad promotions", ErrDamaged)
			}
		}
	}
	if slices.ContainsFunc(m.Segments, func(s savedSegment) bool { return !partName.MatchString(s.Name) }) ||
		slices.ContainsFunc(m.Runs, func(r savedRun) bool { return !partName.MatchString(r.Name) }) {
		return nil, fmt.Errorf("%w: the manifest has a bad file name", ErrDamaged)
	}
	return m, nil
}
