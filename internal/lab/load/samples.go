package load

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The classes of sample, beside those of package queries.
const (
	// ClassOrdinary stands for every search that isn't a weak regex.
	ClassOrdinary = "ordinary"
	// ClassPlanted, ClassRevision and ClassAccess are ordinary searches whose whole answer is known.
	ClassPlanted  = "planted"
	ClassRevision = "after_push"
	ClassAccess   = "after_access"
	// ClassFlood is the flooding user's requests.
	ClassFlood = "flood"
	// ClassAcknowledged and ClassSearchable time a push from the end of its upload.
	ClassAcknowledged = "push_acknowledged"
	ClassSearchable   = "push_searchable"
	// ClassPush and ClassImport time a whole push, and a new repository with its settings, from when they were due.
	ClassPush     = "push_whole"
	ClassImport   = "import"
	ClassSettings = "access_change"
)

// The outcomes of a request, beside the codes of the API's errors.
const (
	OutcomeOK    = "ok"
	OutcomeWrong = "wrong"
	// OutcomeFailed is a request that no gateway answered in time.
	OutcomeFailed = "failed"
	// OutcomeDropped is a request that fell due while the client had too many in flight.
	OutcomeDropped = "dropped"
)

// Sample is one request.
type Sample struct {
	Due     time.Time
	Class   string
	Wait    time.Duration
	Outcome string
	// Reasons are why the answer was partial, and Missing is its count of shards.
	Reasons []string
	Missing int
}

var sampleColumns = []string{"due_unix_us", "class", "wait_us", "outcome", "partial_reasons", "shards_missing"}

// WriteSamples writes samples as CSV.
func WriteSamples(w io.Writer, samples []Sample) error {
	rows := csv.NewWriter(w)
	_ = rows.Write(sampleColumns) // Error reports it.
	for _, s := range samples {
		_ = rows.Write([]string{
			strconv.FormatInt(s.Due.UnixMicro(), 10), s.Class, strconv.FormatInt(s.Wait.Microseconds(), 10),
			s.Outcome, strings.Join(s.Reasons, " "), strconv.Itoa(s.Missing),
		})
	}
	rows.Flush()
	return rows.Error()
}

// ReadSamples undoes WriteSamples.
func ReadSamples(r io.Reader) ([]Sample, error) {
	rows := csv.NewReader(r)
	if header, err := rows.Read(); err != nil || !slices.Equal(header, sampleColumns) {
		return nil, errors.New("not a samples file of spur-lab load")
	}
	var samples []Sample
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return samples, nil
		} else if err != nil {
			return nil, err
		}
		due, badDue := strconv.ParseInt(row[0], 10, 64)
		wait, badWait := strconv.ParseInt(row[2], 10, 64)
		missing, badMissing := strconv.Atoi(row[5])
		if err := errors.Join(badDue, badWait, badMissing); err != nil {
			return nil, fmt.Errorf("sample %d: %w", len(samples)+1, err)
		}
		samples = append(samples, Sample{
			Due: time.UnixMicro(due), Class: row[1], Wait: time.Duration(wait) * time.Microsecond,
			Outcome: row[3], Reasons: strings.Fields(row[4]), Missing: missing,
		})
	}
}
