package objstore_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/tier"
)

// openWithRole returns a store whose keys come from an agent on loopback, which answers its nth request as told.
func (s *fakeS3) openWithRole(t *testing.T, answer func(w http.ResponseWriter, r *http.Request, n int32)) (objstore.Store, *atomic.Int32) {
	asked := new(atomic.Int32)
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { answer(w, r, asked.Add(1)) }))
	t.Cleanup(agent.Close)
	for _, name := range []string{"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", agent.URL)
	store := s.open(t, func(c *objstore.S3Config) { c.AccessKey, c.SecretKey, c.Role = "", "", true })
	// A renewal in the background must end while the environment still names the agent.
	t.Cleanup(func() { objstore.AwaitRenewal(store) })
	return store, asked
}

func issueKeys(w http.ResponseWriter, n int32, life time.Duration) {
	expires := time.Now().Add(life).Format(time.RFC3339Nano)
	fmt.Fprintf(w, `{"AccessKeyId": "key%d", "SecretAccessKey": "secret", "Token": "token%[1]d", "Expiration": %q}`, n, expires)
}

func TestARolesKeysAreFetchedAndRenewed(t *testing.T) {
	s := newFakeS3(t, 1)
	last := s.watch()
	// The first keys have all but expired.
	store, issued := s.openWithRole(t, func(w http.ResponseWriter, _ *http.Request, n int32) { issueKeys(w, n, time.Duration(n-1)*time.Hour) })
	for range 3 {
		put(t, store, "c", []byte("content"))
	}
	require.EqualValues(t, 2, issued.Load())
	require.Contains(t, last.Load().Header.Get("Authorization"), "Credential=key2/")
	require.Equal(t, "token2", last.Load().Header.Get("X-Amz-Security-Token"))
}

func TestAnUnansweredRequestForKeysBlocksNoCallForGood(t *testing.T) {
	tier.Integration(t)
	store, _ := newFakeS3(t, 1).openWithRole(t, func(w http.ResponseWriter, r *http.Request, n int32) {
		if n == 1 {
			<-r.Context().Done()
			return
		}
		issueKeys(w, n, time.Hour)
	})
	hurried, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, store.Delete(hurried, "object"), context.DeadlineExceeded)
	put(t, store, "c", []byte("content"))
}

func TestOldKeysServeWhileRenewalsFail(t *testing.T) {
	s := newFakeS3(t, 1)
	last := s.watch()
	store, _ := s.openWithRole(t, func(w http.ResponseWriter, _ *http.Request, n int32) {
		switch n {
		case 2:
			w.WriteHeader(http.StatusInternalServerError)
		case 3:
			fmt.Fprint(w, "{}")
		default:
			issueKeys(w, n, time.Hour)
		}
	})
	put(t, store, "c", []byte("content"))
	renew := func() {
		objstore.MakeRenewalDue(store)
		put(t, store, "c", []byte("content"))
		objstore.AwaitRenewal(store)
	}
	for range 2 {
		renew()
		require.Contains(t, last.Load().Header.Get("Authorization"), "Credential=key1/")
	}
	// The call that starts a renewal is signed with the old keys or the new, whichever it finds.
	renew()
	require.Regexp(t, "Credential=key[14]/", last.Load().Header.Get("Authorization"))
	put(t, store, "c", []byte("content"))
	require.Contains(t, last.Load().Header.Get("Authorization"), "Credential=key4/")
}
