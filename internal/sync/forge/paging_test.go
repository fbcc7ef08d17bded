package forge

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
)

// shiftingList serves 150 rows on numbered pages. After each of its next first pages, one row leaves and a new one comes last.
type shiftingList struct {
	hasTotal        bool
	shifts          int
	first, requests int
}

func (l *shiftingList) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const total = 150
	l.requests++
	page, _ := strconv.Atoi(r.FormValue("page"))
	var rows []string
	for i := (page - 1) * pageSize; i < min(page*pageSize, total); i++ {
		rows = append(rows, fmt.Sprintf(`{"id": %d, "full_name": "acme/r%[1]d"}`, l.first+i))
	}
	if l.hasTotal {
		w.Header().Set("X-Total", strconv.Itoa(total))
	}
	if page == 1 {
		w.Header().Set("Link", `<https://git.invalid/x?per_page=100&page=2>; rel="next"`)
	}
	if page == 1 && l.shifts > 0 {
		l.shifts--
		l.first++
	}
	fmt.Fprintf(w, "[%s]", strings.Join(rows, ","))
}

func TestAListingSkipsNoRowWhenAnotherLeavesBetweenItsPages(t *testing.T) {
	for _, hasTotal := range []bool{false, true} {
		host := &shiftingList{hasTotal: hasTotal, shifts: 1, first: 1}
		api := rest{base: "https://git.invalid/", kind: GitHub, client: &http.Client{Transport: forgetest.InMemory{Handler: host}}}
		members, err := list[identified](t.Context(), api, "orgs/acme/members?filter=2fa_disabled")
		require.NoError(t, err)
		require.Contains(t, idsOf(members), int64(101))

		host.shifts = 100
		_, err = list[identified](t.Context(), api, "orgs/acme/members?filter=2fa_disabled")
		require.ErrorContains(t, err, "rows keep leaving")
	}
}

func TestAnOrganisationsPagesAreReadOnceAPassWhileNoRepositoryLeaves(t *testing.T) {
	host := &shiftingList{first: 1}
	account, err := NewAccount("")
	require.NoError(t, err)
	account.network = forgetest.InMemory{Handler: host}
	org, err := Open(GitHub, "https://git.invalid/acme", account)
	require.NoError(t, err)
	for _, pass := range []struct{ shifts, requests int }{{0, 4}, {0, 2}, {1, 6}, {0, 2}} {
		host.shifts, host.requests = pass.shifts, 0
		repos, err := org.List(t.Context())
		require.NoError(t, err)
		require.Contains(t, repos, Repo{ID: 101, Path: "acme/r101", Private: true})
		require.Equal(t, pass.requests, host.requests)
	}
}
