package mirror

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

func TestAnOrganisationThatCannotBeListedNeitherLeavesNorHoldsUpAnother(t *testing.T) {
	tier.Integration(t)
	for name, hasRestarted := range map[string]bool{"with an earlier listing": false, "with none": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newLargeWorld(t, 2, 2)
				defer w.mirror.Close()
				m, from := w.mirror, w.mirror.sources[0]
				w.host.Lock()
				w.host.Owners++
				w.host.Trouble = func(rw http.ResponseWriter, r *http.Request) bool {
					isLimited := strings.HasSuffix(r.URL.Path, "/orgs/o1/repos")
					if isLimited {
						rw.Header().Set("Retry-After", "3000")
						rw.WriteHeader(http.StatusTooManyRequests)
					}
					return isLimited
				}
				w.host.Unlock()
				time.Sleep(time.Hour) // By then the App's installations are read again.
				want := map[string]bool{"o2/r1": false, "o2/r2": false, "o3/r1": false, "o3/r2": false}
				if hasRestarted {
					from.targets = nil
				} else {
					want["o1/r1"], want["o1/r2"] = true, true
				}
				m.withdrawDeparted(m.listSources(m.sources))

				isOld := map[string]bool{}
				for _, target := range m.plan.Load().targets {
					isOld[target.name] = target.isOld
				}
				require.Equal(t, want, isOld)
				require.Empty(t, m.goneBySource())
				require.Contains(t, from.health.failure, "such as o1")
				require.Equal(t, hasRestarted, from.health.checks["o1/r1"].failure != "")
			})
		})
	}
}
