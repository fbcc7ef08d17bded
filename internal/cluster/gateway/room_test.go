package gateway

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
)

// sendTogether has so many requests all wait for a room, and then lets them in at once. It returns their answers.
func (c *cluster) sendTogether(room *admit.Queue, requests int, begin func(i int) net.Conn) (answers []string) {
	all, err := room.Enter(c.Context(), admit.Caller{Name: "another"}, admit.Need{Memory: roomBytes})
	require.NoError(c, err)
	var conns []net.Conn
	for i := range requests {
		conns = append(conns, begin(i))
	}
	c.eventually(func() bool { return room.State().Waiting == requests })
	all.Leave()
	for _, conn := range conns {
		status, answer := c.answerOn(conn)
		require.Equal(c, http.StatusOK, status, answer)
		answers = append(answers, answer)
	}
	return answers
}

func (c *cluster) sendChunked(token, line, body string) net.Conn {
	return c.beginWith(token, line, "Transfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body))
}

func TestLongChangesOfTeamsDoNotWaitForEachOthersRoom(t *testing.T) {
	c := start(t)
	names := make([]string, identity.MembersAtOnce+1)
	for i := range names {
		names[i] = fmt.Sprintf(`"member-number-%05d"`, i)
	}
	list := "[" + strings.Join(names, ",") + "]"
	const teams = 4
	for i := range teams {
		c.ok(root, fmt.Sprint("PUT teams/t", i), `{"members": `+list+"}")
	}
	change := `{"remove": ` + list + "}"
	c.sendTogether(c.server.door.writersRoom, teams, func(i int) net.Conn {
		return c.sendChunked(root, fmt.Sprint("PATCH /api/v1/teams/t", i), change)
	})
}

func TestToolCallsDoNotWaitForEachOthersRoom(t *testing.T) {
	const listRepos = `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "list_repos", "arguments": {}}}`
	const calls = roomBytes/2/toolCallMemory + 16
	c := start(t)
	c.pushPublic(map[string]string{"f": "word\n"})
	for _, begin := range []func(int) net.Conn{
		func(int) net.Conn { return c.begin("", "POST /mcp", len(listRepos), listRepos) },
		func(int) net.Conn {
			return c.sendChunked("", "POST /mcp", listRepos+strings.Repeat(" ", freeBodyBytes))
		},
	} {
		answers := c.sendTogether(c.server.door.readersRoom, calls, begin)
		for _, answer := range answers {
			require.Contains(t, answer, "o/r")
		}
	}
}

func TestAChunkedBodyKeepsOnlyTheRoomThatItNeeds(t *testing.T) {
	catalog := &stuckCatalog{end: t.Context().Done()}
	c := start(t, func(cfg *Config) { catalog.Catalog = cfg.Catalog; cfg.Catalog = silentLeader{catalog} })
	const changes = 10
	change := `{"remove": ["ann"]}` + strings.Repeat(" ", freeBodyBytes)
	for range changes {
		c.sendChunked(root, "PATCH /api/v1/teams/t", change)
	}
	c.eventually(func() bool { return catalog.stuck.Load() == changes })
	require.EqualValues(t, changes*len(change)*bodyGrowth, c.server.door.writersRoom.State().Memory)
}

func TestLargeAnswersHaveRoomOrAreFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answerBytes, asked = 1 << 20, 40
		room, lobby := admit.NewRoom(16*answerBytes), admit.NewRoom(8*answerBytes)
		answer := make([]byte, answerBytes)
		var refused atomic.Int32
		for range asked {
			c := newCall(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), "", time.Minute)
			c.account, c.room, c.lobby = admit.Caller{Name: "reader"}, room, lobby
			go func() {
				// Some have a body that needs room too.
				if room.State().Memory < 4*answerBytes {
					assert.NoError(t, c.takeRoom(freeBodyBytes*bodyGrowth))
				}
				if c.holdAnswer(answer) != nil {
					refused.Add(1)
				}
			}()
			synctest.Wait()
		}
		require.EqualValues(t, 8*answerBytes, room.State().Memory)
		require.Equal(t, 4, room.State().Waiting)
		require.EqualValues(t, asked-8-4, refused.Load())
		time.Sleep(2 * doorPatience)
	})
}
