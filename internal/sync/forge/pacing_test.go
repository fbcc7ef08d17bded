package forge

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
	"github.com/spur-search/spur/test/tier"
)

func hourlyGitLab(size forgetest.Size, limit int) *forgetest.GitLab {
	lab := forgetest.RandomGitLab(seeded(1), size)
	lab.HourlyLimit = limit
	for i := range lab.Projects {
		lab.Projects[i].CodeAccess = "enabled" // Any other costs no request.
	}
	return lab
}

func pacedSurvey(t *testing.T, host *Host, pacer *Pacer) *Survey {
	ctx := pacer.Context(t.Context())
	rank, err := host.Check(ctx)
	require.NoError(t, err)
	survey, err := host.Survey(ctx, rank)
	require.NoError(t, err)
	return survey
}

func TestASurveyThatNeedsMoreThanAnHoursLimitWaitsAndGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		size := forgetest.Size{Users: 20, Groups: 7, Repos: tier.Size(5000, 200)}
		lab := hourlyGitLab(size, size.Repos)
		lab.LacksGraphQL = true
		host, waits, began := hostOf(t, lab, nil, ""), 0, time.Now()
		pacer := &Pacer{Waits: true, OnWait: func(string, time.Time) { waits++ }}
		event := make(chan error)
		go func() {
			time.Sleep(30 * time.Minute)
			_, err := host.orgs[0].Get(t.Context(), lab.Path(1))
			event <- err
		}()
		survey := pacedSurvey(t, host, pacer)
		t.Logf("%d requests in %s", lab.Spent["all"], time.Since(began))
		require.NoError(t, <-event, "an event's request finds the reserve")
		require.Zero(t, lab.Limited)
		require.Equal(t, 1, waits)
		require.Greater(t, pacer.Spent(), time.Hour)
		require.Less(t, lab.Spent["all"], size.Repos*5/4, "nothing is read again after the wait")
		for repo := int64(1); repo <= int64(size.Repos); repo++ {
			for user := int64(1); user <= int64(size.Users); user++ {
				require.Equal(t, lab.CanRead(user, repo), survey.admits(user, repo))
			}
		}
	})
}

func TestOnlyAPassOfAServiceOutlastsALongRefusal(t *testing.T) {
	for _, c := range []struct {
		pacer    *Pacer
		refusals int
		isListed bool
	}{
		{&Pacer{Waits: true}, 1, false},
		{&Pacer{Waits: true, OutlastsRefusals: true}, maxPauses, true},
		{&Pacer{Waits: true, OutlastsRefusals: true}, maxPauses + 1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			lab, refused := forgetest.RandomGitLab(seeded(1), small), 0
			lab.Trouble = func(w http.ResponseWriter, _ *http.Request) bool {
				if refused == c.refusals {
					return false
				}
				refused++
				w.Header().Set("Retry-After", "1800")
				w.WriteHeader(http.StatusTooManyRequests)
				return true
			}
			_, err := hostOf(t, lab, nil, "").orgs[0].List(c.pacer.Context(t.Context()))
			require.Equal(t, c.isListed, err == nil, err)
		})
	}
}

func TestPollsKeepToAnHourlyLimitIfTheHostCountsThem(t *testing.T) {
	const limit, wanted = 5000, 3000
	for _, counts := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			lab := hourlyGitLab(small, limit)
			org := hostOf(t, lab, nil, "").orgs[0]
			ask := func(ctx context.Context) {
				_, _, err := get[identified](ctx, org.rest("", nil), "user")
				require.NoError(t, err)
			}
			ask(t.Context())
			polls := 0
			for began := time.Now(); time.Since(began) < 30*time.Minute && polls < wanted; polls++ {
				org.AwaitPoll(t.Context())
				for i := 0; counts && i < pollRequests; i++ {
					lab.CountGitRequest()
				}
				if polls%150 == 0 {
					ask(t.Context())
				}
			}
			if !counts {
				require.Equal(t, wanted, polls)
				return
			}
			require.InDelta(t, limit*(1-reserve-passesPart/2), lab.Spent["all"], 10, "half an hour leaves the passes half of their part")
		})
	}
}

func TestOtherWorkLeavesWhatThePassesOfALeaseNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lab := hourlyGitLab(forgetest.Size{Users: 20, Groups: 7, Repos: 90}, 400)
		host := hostOf(t, lab, nil, "")
		pacer := &Pacer{Waits: true, Within: 27 * time.Minute, OnWait: func(string, time.Time) { t.Error("a pass waits") }}
		pacedSurvey(t, host, pacer)
		pacer.Spent()

		greedy, stop := context.WithTimeout((&Pacer{Waits: true}).Context(t.Context()), pacer.Within)
		defer stop()
		before := lab.Spent["all"]
		var err error
		for err == nil {
			_, _, err = get[identified](greedy, host.rest(""), "user")
		}
		<-greedy.Done()
		require.Greater(t, lab.Spent["all"]-before, lab.HourlyLimit/5)
		pacedSurvey(t, host, pacer)
		require.Zero(t, lab.Limited)
	})
}

// useUp sends requests until one fails, and returns how many were answered.
func useUp(ctx context.Context, api rest) (answered int, err error) {
	for {
		if _, _, err := get[identified](ctx, api, "user"); err != nil {
			return answered, err
		}
		answered++
	}
}

func TestWorkThatMayNotWaitLeavesTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lab := hourlyGitLab(small, 400)
		answered, err := useUp(new(Pacer).Context(t.Context()), hostOf(t, lab, nil, "").rest(""))
		require.ErrorIs(t, err, ErrLimited)
		require.InDelta(t, 355, answered, 5)
		require.Zero(t, lab.Limited)
	})
}

func TestThePassesOfALeaseLeaveTheListingsTheirPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := hostOf(t, hourlyGitLab(small, 400), nil, "")
		_, err := useUp((&Pacer{Within: time.Minute}).Context(t.Context()), host.rest(""))
		require.ErrorIs(t, err, ErrLimited)
		answered, _ := useUp(new(Pacer).Context(t.Context()), host.rest(""))
		require.Greater(t, answered, 60)
	})
}

func TestAnEventsQueriesGetTheReserveAndNoMore(t *testing.T) {
	b := &budget{limit: 5000, left: 499, window: time.Hour, resets: time.Now().Add(50 * time.Minute)}
	taken := 0
	for b.takeForEvent() == 0 {
		taken++
	}
	require.Equal(t, 499, taken)

	b = &budget{limit: 5000, left: 2000, window: time.Hour, resets: time.Now().Add(50 * time.Minute)}
	for b.takeForEvent() == 0 {
		require.GreaterOrEqual(t, b.left, 1500, "the rest is the passes'")
	}
}

func TestAReplacedTokenWaitsForNoLimitOfTheOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var token atomic.Value
		token.Store("old")
		limits, began := &Limits{token: func() string { return token.Load().(string) }}, time.Now()
		require.NoError(t, limits.Await(t.Context(), "host"))
		limits.Note("host", http.StatusTooManyRequests, http.Header{"Retry-After": {"3000"}}, nil)
		time.AfterFunc(time.Minute, func() { token.Store("new") })
		require.True(t, (&Pacer{Waits: true, OutlastsRefusals: true}).outlast(t.Context(), limits, "host"))
		require.Less(t, time.Since(began), 2*time.Minute)
	})
}
