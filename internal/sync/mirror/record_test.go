package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

// Each stored record sets every field that its format brought, so that none can be renamed unnoticed.
func TestStoredRecordsOpen(t *testing.T) {
	for format, want := range map[string]state{
		"v2": {
			Key: "example.com#7", Name: "acme/api", Given: "acme/api", Path: "/srv/git/api", Commit: "c1", Standing: left,
			Origin:   api.Origin{Place: "example.com/acme/api", HostID: "7", Sync: "source"},
			Replaces: "example.com/acme/old", ListedAs: "acme/api",
			Host: gate{Is: closed, Since: 1}, News: news{ID: "7", MovedTo: "acme/next", Fate: setAside},
		},
		"v3": {
			Key: "example.com/acme/api", Name: "acme/api", Ancestor: "c0", URL: "https://example.com/acme/api",
			Remote: gate{Is: unnoted, Since: 7, Obeyed: 7}, Host: gate{Is: open, Since: 8, Obeyed: 8},
		},
		"v4": {
			Key: "example.com#7", Name: "acme/api", Given: "acme/given", Path: "/srv/git/api", Commit: "c1", Ancestor: "c0", Standing: sourceless,
			Origin:   api.Origin{Place: "example.com/acme/api", HostID: "7", Created: 5, Sync: "ab", Runner: "cd"},
			Replaces: "example.com/acme/old", ListedAs: "acme/api", URL: "https://example.com/acme/api", HiddenVersion: "9",
			Remote: gate{Is: closed, Since: 7, Obeyed: 6}, Host: gate{Is: open},
			News: news{ID: "7", MovedTo: "acme/next", Fate: deleted, Events: 2},
		},
	} {
		records, err := loadRecords("testdata/"+format, "source")
		require.NoError(t, err)
		require.Len(t, records, 1)
		want.Format = recordFormat
		require.Equal(t, want, records[0].get(), format)
	}
}
