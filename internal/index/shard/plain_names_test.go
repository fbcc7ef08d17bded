package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/knownbug"
)

// These are the false candidates for which a large cluster refuses a name. No file has it, but each has its start and its end.
func TestFilesWithOnlyPartsOfANameAreNoCandidatesForIt(t *testing.T) {
	knownbug.Expect(t, "a file that has every gram of a name is read, though it lacks the name", "too many files were candidates")
	const files = 20_000
	w := newWorld(t, 1)
	w.push(1, numbered(files, "assert_params insert_parameters"))
	w.settle(w.shards[0])
	found := w.search(all(w.now("assert_parameters")), admin)
	require.Less(t, found.Work.Candidates, uint64(files/100), "too many files were candidates")
}
