package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestAHostStaysTextInAHook(t *testing.T) {
	said, err := callHook(t.Context(), []string{"printf", "[%s]", "$HOME; a b"}, "fd00::1")
	require.NoError(t, err)
	require.Equal(t, "[$HOME; a b][fd00::1]", said)
	for _, host := range []string{"", "-n", "a b", "a;b", "$(a)", "a\nb"} {
		_, err := callHook(t.Context(), []string{"echo"}, host)
		require.ErrorContains(t, err, "isn't a host's name")
	}
}

func TestTheStatusOfAThousandProcessesFitsAScreen(t *testing.T) {
	s := &api.Status{Zones: []api.Zone{{Name: "east", Processes: 1000, Up: 700}}}
	for i := range 1000 {
		s.Machines = append(s.Machines, api.Machine{Name: fmt.Sprint("shard-", i), Up: i < 700, Version: "1.0.0", Shards: 4, Serving: 4})
		s.NeededHosts = append(s.NeededHosts, api.NeededHost{Host: fmt.Sprint("host", i)})
	}
	var brief, all strings.Builder
	require.NoError(t, printStatus(&brief, s, nil, false))
	require.Less(t, strings.Count(brief.String(), "\n"), 40)
	require.Regexp(t, `(?s)east: 700 of 1,000 .*nor 990 more.*700 shard processes 1.0.0.*shard-700 +down.*and 290 more`, brief.String())
	require.NotContains(t, brief.String(), "shard-699")
	require.NoError(t, printStatus(&all, s, nil, true))
	require.Equal(t, 1000, strings.Count(all.String(), "4 of 4"))
}
