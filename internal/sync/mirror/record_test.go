package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// storedState is what testdata/v2 holds. It sets every field that the format began with, so that none can be renamed unnoticed.
var storedState = state{
	Format: recordFormat, Key: "example.com#7", Name: "acme/api", Named: true, Path: "/srv/git/api", Place: "example.com/acme/api", Commit: "c1",
	Pushed: true, Adopt: true, Replaces: "example.com/acme/old", HostID: "7", ListedAs: "acme/api", Left: true,
	Host: hostNews{ID: "7", Private: true, MakePrivate: true, MovedTo: "acme/next", Created: true, Deleted: true, Replaced: true, Retired: true},
}

func TestStoredRecordOpens(t *testing.T) {
	records, err := loadRecords("testdata/v2")
	require.NoError(t, err)
	require.Len(t, records, 1)
	require.Equal(t, storedState, records[0].get())
}

func TestStoredRecordOfFormat3Opens(t *testing.T) {
	records, err := loadRecords("testdata/v3")
	require.NoError(t, err)
	require.Len(t, records, 1)
	require.Equal(t, state{
		Format: recordFormat, Key: "example.com/acme/api", Name: "acme/api", Ancestor: "c0", URL: "https://example.com/acme/api", Access: "login",
		Closed: closing{Since: 7, Unnoted: true}, Host: hostNews{Public: true, Closed: closing{Since: 8}},
	}, records[0].get())
}
