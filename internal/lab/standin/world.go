// Package standin has stand-ins for shard processes, of which one machine can run a thousand.
//
// A stand-in joins a real cluster as a shard process does: it listens on a port of its own, takes the
// log from a gateway, and reports its progress. But it stores nothing. Its hits are made up from the
// query's text, so that a client can work out the right page, and it sleeps for the time that a real call takes.
package standin

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
)

// Repos is how many repositories the hits are in. They must be public, and the first that the cluster creates.
const Repos = 16

// RepoName returns the name of one of those repositories, counting from 0.
func RepoName(index int) string { return fmt.Sprint("stand-in/repo", index) }

// hitCounts are the numbers of hits that a query may have, each as likely as another. With the largest, most processes fill their quota.
var hitCounts = []int{0, 0, 1, 8, 8, 40, 300, 300, 3000, 3000}

// key is a hit's place in the order.
type key [wire.KeyLen]byte

func (k key) blob() blob.ID { return blob.ID(k[len(k)-len(blob.ID{}):]) }

func (k key) repo() int { return int(k[len(k)-1]) % Repos }

func (k key) path() string { return fmt.Sprintf("internal/server/handlers/%x.go", k[len(k)-4:]) }

// keysOf returns all hits of a query, in order.
func keysOf(query string) []key {
	random := rand.New(rand.NewPCG(xxhash.Sum64String(query), 0))
	keys := make([]key, hitCounts[random.IntN(len(hitCounts))])
	for i := range keys {
		binary.BigEndian.PutUint16(keys[i][:], uint16(i)) // The rank.
		for at := 2; at < wire.KeyLen; at += 4 {
			binary.BigEndian.PutUint32(keys[i][at:], random.Uint32())
		}
	}
	return keys
}

// linesPerFile and lineText give a file about the size of a real one's answer.
const (
	linesPerFile = 3
	lineText     = "\tif err := server.handleRequest(ctx, request, response); err != nil {"
)

func (k key) file() *wire.File {
	lines := make([]wire.Line, linesPerFile)
	for i := range lines {
		lines[i] = wire.Line{Number: uint32(i + 1), Text: []byte(lineText), Ranges: []uint32{18, 31}}
	}
	id := k.blob()
	location := &wire.Location{Repo: uint32(k.repo() + 1), Path: []byte(k.path()), Language: "Go"}
	return &wire.File{Blob: id[:], Locations: []*wire.Location{location}, Lines: wire.PackLines(lines)}
}

func (k key) isShownBy(result api.Result) bool {
	if result.Blob != k.blob().String() || len(result.Locations) != 1 || len(result.Lines) != linesPerFile {
		return false
	}
	return result.Locations[0].Repo == RepoName(k.repo()) && result.Locations[0].Path == k.path()
}

// Check judges the first page of a query, of the default size. Its results must be hits of the query, in order.
// If it is of all shards and admits no gap, they must be exactly the first.
func Check(query string, scoped bool, page *api.SearchResponse) error {
	keys := keysOf(query)
	hasGap := scoped || page.Shards.Missing > 0 || slices.Contains(page.PartialReasons, api.ReasonBudget)
	if !hasGap {
		keys = keys[:min(len(keys), api.DefaultLimit)]
		if len(page.Results) != len(keys) {
			return fmt.Errorf("the page has %d results, and should have %d", len(page.Results), len(keys))
		}
	}
	for i, result := range page.Results {
		place := slices.IndexFunc(keys, func(k key) bool { return k.isShownBy(result) })
		if place < 0 {
			return fmt.Errorf("result %d is no hit, or is out of order: %+v", i, result)
		}
		keys = keys[place+1:]
	}
	return nil
}

// within reports whether the key is in (after, until]. An empty until is no bound.
func (k key) within(after, until []byte) bool {
	return bytes.Compare(k[:], after) > 0 && (len(until) == 0 || bytes.Compare(k[:], until) <= 0)
}
