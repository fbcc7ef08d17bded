package shard

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/tiering"
	"github.com/spur-search/spur/internal/wire"
)

// manifest is one saved state of a shard: see docs/formats/shard.md.
type manifest struct {
	progress
	Segments []savedSegment
	Runs     []savedRun
	// Pending holds an encoded wire.Push each.
	Pending [][]byte

	version int // as read
}

type savedPart struct {
	Name      string
	Made      time.Time
	DeadSince time.Time `json:",omitzero"`
	// Digests has one for each of the part's files. Version 1 has none.
	Digests   []string
	OfPatches bool `json:",omitzero"`
}

type savedSegment struct {
	savedPart
	Promoted tiering.Promotions `json:",omitempty"`
}

type savedRun struct {
	savedPart
	Stamp uint64 `json:",omitempty"`
}

const (
	manifestVersion = 4
	// manifestHeader gives the version, and a CRC-32 that covers the JSON that follows.
	manifestHeader = "spur-shard %d %08x\n"
)

var partName = regexp.MustCompile(`^[a-z2-7]{16}$`)

func (p *part) saved() savedPart {
	return savedPart{p.name, p.made, p.deadSince, p.digests(), p.ofPatches}
}

func newManifest(snap snapshot, pending []*wire.Push) (*manifest, error) {
	m := &manifest{progress: snap.progress}
	for _, c := range snap.contents {
		m.Segments = append(m.Segments, savedSegment{c.saved(), c.promoted})
	}
	for _, r := range snap.runs {
		m.Runs = append(m.Runs, savedRun{r.saved(), r.Stamp()})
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

func (m *manifest) encode(name string) ([]byte, error) {
	body, err := json.Marshal(m)
	return withHeader(manifestVersion, name, body), err
}

// withHeader makes a manifest file. Since version 2 the checksum covers its name too,
// so that an older manifest's bytes don't pass for it. From version 3 on it also covers the version, so that a flipped bit doesn't pass for a later one.
func withHeader(version int, name string, body []byte) []byte {
	var sum uint32
	if version > 1 {
		sum = crc32.ChecksumIEEE([]byte(name))
	}
	if version > 2 {
		sum = crc32.Update(sum, crc32.IEEETable, []byte(strconv.Itoa(version)))
	}
	sum = crc32.Update(sum, crc32.IEEETable, body)
	return append(fmt.Appendf(nil, manifestHeader, version, sum), body...)
}

func manifestBody(data []byte) []byte {
	_, body, _ := bytes.Cut(data, []byte("\n"))
	return body
}

// decodeManifest returns an error only for damage, or release.ErrTooNew.
func decodeManifest(name string, data []byte) (*manifest, error) {
	m, body := new(manifest), manifestBody(data)
	_, err := fmt.Sscanf(string(data[:len(data)-len(body)]), manifestHeader, &m.version, new(uint32))
	if err != nil || m.version < 1 || !bytes.Equal(data, withHeader(m.version, name, body)) {
		return nil, errors.New("a bad checksum")
	}
	if m.version > manifestVersion {
		return nil, release.TooNew(name, m.version, manifestVersion)
	}
	if err := json.Unmarshal(body, m); err != nil {
		return nil, err
	}
	for _, s := range m.Segments {
		for tier, docs := range s.Promoted {
			if tier >= locations.Tiers || !slices.IsSorted(docs) {
				return nil, errors.New("bad promotions")
			}
		}
	}
	if slices.ContainsFunc(m.Segments, func(s savedSegment) bool { return !partName.MatchString(s.Name) }) ||
		slices.ContainsFunc(m.Runs, func(r savedRun) bool { return !partName.MatchString(r.Name) }) {
		return nil, errors.New("a bad file name")
	}
	return m, nil
}
