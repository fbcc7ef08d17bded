package searcher

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

func errCursor(problem string) error {
	return api.Errorf(api.CodeInvalidRequest, "Pass the cursor of the last answer unchanged, with the same query.", "the cursor %s", problem)
}

// seal adds a checksum, since a cursor that was cut or mistyped could skip results or forget a gap.
func seal(body []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(body), crc32.ChecksumIEEE(body))
}

// unseal undoes formatCursor, and reports whether it could.
func unseal(text string, cursor interface{ UnmarshalVT([]byte) error }) bool {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	body := raw[:max(0, len(raw)-crc32.Size)]
	return err == nil && bytes.Equal(raw, seal(body)) && hasFewFields(body) && cursor.UnmarshalVT(body) == nil
}

// hasFewFields reports whether a cursor is safe to decode. An export's place may be two bytes long, and takes a hundred once decoded.
func hasFewFields(body []byte) bool {
	for range 2 * exportRuns {
		_, _, size := protowire.ConsumeField(body)
		if size < 0 {
			break
		}
		body = body[size:]
	}
	return len(body) == 0
}

func formatCursor(cursor interface{ MarshalVT() ([]byte, error) }) (string, error) {
	raw, err := cursor.MarshalVT()
	return base64.RawURLEncoding.EncodeToString(seal(raw)), err
}

// parseCursor returns the zero cursor for a first page.
func parseCursor(req *api.SearchRequest) (*wire.Cursor, error) {
	cursor := &wire.Cursor{}
	if req.Cursor == "" {
		return cursor, nil
	}
	if !unseal(req.Cursor, cursor) || cursor.Epoch == 0 {
		return nil, errCursor("is malformed")
	}
	if cursor.Classes != uint32(rank.Classes) || cursor.Format < release.OldestFormat {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Search again from the first page.", "the cursor is from an earlier release, which ranked results differently")
	}
	isKey := len(cursor.After) == wire.KeyLen || len(cursor.After) == wire.DatedKeyLen || query.IsPast(req.Query)
	if !isKey || len(cursor.SpreadShown) > sharding.MostSpread*markBytes {
		return nil, errCursor("is malformed")
	}
	if cursor.QueryHash != xxhash.Sum64String(req.Query) {
		return nil, errCursor("belongs to another query")
	}
	return cursor, nil
}

// resume takes over the gaps of earlier pages, so that a last page can't claim to be complete after one.
func (j *job) resume(cursor *wire.Cursor) error {
	if cursor.Epoch == 0 {
		return nil
	}
	if cursor.Cluster != j.begin.Cluster.Id {
		return errCursor("belongs to another cluster")
	}
	if cursor.Hash != j.begin.ContentHash {
		return errOtherEntry()
	}
	missing, err := wire.DecodeBitmap(cursor.Missing)
	if err != nil || missing.Validate() != nil {
		return errCursor("is malformed")
	}
	serving := j.begin.Cluster.Serving()
	if !serving.HasHadAll(missing) {
		return errCursor("is malformed")
	}
	j.gaps.missing = roaring.Or(j.gaps.missing, serving.Overlapping(missing)) // A shard may have been split since.
	j.gaps.outOfBudget = cursor.OutOfBudget
	j.rankedAt = cursor.RankedAt
	j.begin.View.Format = min(j.begin.View.Format, cursor.Format)
	return nil
}

func (p *page) cursor(after, spreadShown []byte) (string, error) {
	cursor := p.signedPosition(after)
	cursor.LostRepos, cursor.PassedReadable = p.work.LostRepos, p.passedReadable
	cursor.SpreadShown = spreadShown
	return formatCursor(cursor)
}

func (j *job) signedPosition(after []byte) *wire.Cursor {
	cursor, view := j.position(after), j.begin.View
	cursor.FirstPageEpoch = cmp.Or(view.FirstPageEpoch, cursor.Epoch)
	cursor.FirstPageSignature = j.Signer.Sign(firstPage(view.Query, cursor))
	return cursor
}

// firstPage is the part of a search's cursor that is signed. Whoever could choose it could have a new query ranked by rights that they have lost,
// or learn from LostRepos at which keys the lost files are.
func firstPage(query string, cursor *wire.Cursor) string {
	return fmt.Sprintf("search for query %q at epoch %d, begun at epoch %d, after %x", query, cursor.Epoch, cursor.FirstPageEpoch, cursor.After)
}

// firstPageEpoch returns a cursor's, or 0 unless a gateway has signed it. The page is then ranked by the rights of now, as a first page is.
func (s *Searcher) firstPageEpoch(query string, cursor *wire.Cursor) uint64 {
	if cursor.FirstPageEpoch == 0 || !s.Signer.Signed(firstPage(query, cursor), cursor.FirstPageSignature) {
		return 0
	}
	return cursor.FirstPageEpoch
}

func (j *job) position(after []byte) *wire.Cursor {
	return &wire.Cursor{
		Cluster: j.begin.Cluster.Id, Epoch: j.begin.View.ContentEpoch, Hash: j.begin.ContentHash, QueryHash: xxhash.Sum64String(j.begin.View.Query),
		After: after, Missing: wire.EncodeBitmap(j.gaps.missing), OutOfBudget: j.gaps.outOfBudget, Classes: uint32(rank.Classes),
		RanksByAllNames: true, Format: j.begin.View.Format, RankedAt: cmp.Or(j.rankedAt, j.begin.Head),
	}
}

// parseExportCursor returns the beginning for an export's first request.
func parseExportCursor(req *api.ExportRequest) (*wire.ExportCursor, error) {
	cursor := &wire.ExportCursor{}
	if req.Cursor == "" {
		cursor.Search = &wire.Cursor{}
		for range exportRuns {
			cursor.Places = append(cursor.Places, &wire.ExportPlace{})
		}
		return cursor, nil
	}
	switch {
	case !unseal(req.Cursor, cursor), cursor.Search.GetEpoch() == 0, len(cursor.Places) != exportRuns:
		return nil, errCursor("is malformed")
	case cursor.Search.QueryHash != xxhash.Sum64String(req.Query):
		return nil, errCursor("belongs to another query")
	}
	return cursor, nil
}

// checkExportAge dates a new export, and refuses to resume an old one. It goes by the log's time, since gateways' clocks may differ.
func (j *job) checkExportAge(cursor *wire.ExportCursor) error {
	now := time.UnixMilli(j.begin.LogTimeMs)
	if cursor.Search.Epoch == 0 {
		cursor.Began = now.Unix()
	}
	if now.Sub(time.Unix(cursor.Began, 0)) > limits.ExportAge {
		return api.Errorf(api.CodeSnapshotExpired, "Export again in parts, with org: or repo:.", "the export began over %.0f minutes ago", limits.ExportAge.Minutes())
	}
	return nil
}

// admission is the part of an export's cursor that is signed. A request that resumes skips the check of the query's cost,
// and its age is taken from the cursor. Whoever changes the rest harms only their own export.
// It has the whole query, since anyone can make two with the same QueryHash.
func admission(query string, cursor *wire.ExportCursor) string {
	return fmt.Sprintf("export of query %q at epoch %d, begun at %d", query, cursor.Search.Epoch, cursor.Began)
}
