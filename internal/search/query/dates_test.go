package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/date"
)

func TestDatesAreQualifiersOnlyWithTheirOwnValues(t *testing.T) {
	for src, want := range map[string]string{
		`a after:2025-03-01`:                        `"a" AND after:2025-03-01`,
		`a -before:"2025-03-01T12:00:00+02:00"`:     `"a" AND NOT before:2025-03-01T12:00:00+02:00`,
		`a (after:2025-03-01 OR before:2020-01-01)`: `"a" AND (after:2025-03-01 OR before:2020-01-01)`,
		`(after:2025-03-01)`:                        `after:2025-03-01`,
		`sort:updated a OR b`:                       `"a" OR "b"`,
		`after:absolute`:                            `"after:absolute"`,
		`before:2025-02-30`:                         `"before:2025-02-30"`,
		`after:2025-03-01;`:                         `"after:2025-03-01;"`,
		`sort:updatedAt`:                            `"sort:updatedAt"`,
		`f(a, sort:updated)`:                        `"f(a," AND "sort:updated)"`,
		`after: 2025-03-01`:                         `"after:" AND "2025-03-01"`,
	} {
		q, err := Parse(src)
		require.NoError(t, err, src)
		require.Equal(t, want, q.String(), src)
		require.Equal(t, src == "sort:updated a OR b", q.NewestFirst, src)
	}
	for _, src := range []string{"a -sort:updated", "a NOT sort:updated", "sort:updated"} {
		_, err := Parse(src)
		require.Error(t, err, src)
	}
}

func TestABoundBelongsToAfterAndAnUnknownDateToNeither(t *testing.T) {
	const march = 1740787200
	for value, first := range map[string]date.Date{
		"2025-03-01": march, "2025-03-01T01:00:00+01:00": march, "2025-03-01t00:00:00z": march, "2025-03-01T00:00:00.001Z": march + 1,
	} {
		q, err := Parse("after:" + value + " before:" + value)
		require.NoError(t, err)
		holds := func(d date.Date) [2]bool { return [2]bool{q.Terms[0].HoldsOn(d), q.Terms[1].HoldsOn(d)} }
		require.Equal(t, [2]bool{true, false}, holds(first), value)
		require.Equal(t, [2]bool{false, true}, holds(first-1), value)
		require.Equal(t, [2]bool{}, holds(date.Unknown), value)
	}
}

func TestADraftIsSortedAndUnsortedWithoutOtherChange(t *testing.T) {
	for src, want := range map[string][2]string{
		"a OR b":                  {"a OR b sort:updated", "a OR b"},
		"sort:updated a case:yes": {"sort:updated a case:yes", "a case:yes"},
		"a OR sort:updated":       {"a OR sort:updated", "a OR case:no"},
	} {
		for i, isOn := range []bool{true, false} {
			draft, err := NewDraft(src)
			require.NoError(t, err)
			draft.SetNewestFirst(isOn)
			text, err := draft.Text()
			require.NoError(t, err)
			require.Equal(t, want[i], text)
		}
	}
}
