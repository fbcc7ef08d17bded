package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/present"
)

// An agent can't make a watch, and isn't shown a feed's URL. Text that it has read could talk it into giving one away.
const watchDescription = `Read what one of the user's watches has found: the commits since it was made that added or removed a line which matches its query. ` +
	`Without an id, list the watches. The user makes them on Spur's page, or with 'spur watch add'.`

const (
	defaultEvents, maxEvents = 20, 100
	linesOfEvent             = 5
	// listedQuery keeps a list of the most watches within an answer.
	listedQuery = 300
)

type watchInput struct {
	ID     string `json:"id,omitempty" jsonschema:"the watch"`
	Cursor string `json:"cursor,omitempty" jsonschema:"from an earlier answer, for the events after it; default the newest events"`
	Limit  int    `json:"limit,omitempty" jsonschema:"how many events; default 20, at most 100"`
}

func (t tools) readWatch(ctx context.Context, _ *mcp.CallToolRequest, in watchInput) (*mcp.CallToolResult, any, error) {
	if in.ID == "" {
		return t.listWatches(ctx)
	}
	request := api.EventsRequest{Cursor: in.Cursor, Limit: min(cmp.Or(in.Limit, defaultEvents), maxEvents), Newest: in.Cursor == ""}
	page, err := t.client.Watches().Events(ctx, in.ID, request)
	if err != nil {
		return failure(err)
	}
	return answer(eventsText(page))
}

func (t tools) listWatches(ctx context.Context) (*mcp.CallToolResult, any, error) {
	watches, err := t.client.Watches().List(ctx)
	if err != nil {
		return failure(err)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "The user has %s.\n", english.Plural(len(watches), "watch", "watches"))
	for _, watch := range watches {
		if len(watch.Query) > listedQuery {
			watch.Query = strings.ToValidUTF8(watch.Query[:listedQuery], "") + "…"
		}
		fmt.Fprintf(&text, "id=%s since=%s query=%q\n", watch.ID, watch.Created.Format(time.DateOnly), watch.Query)
	}
	return answer(text.String())
}

// eventsText gives as many events as fit, and a cursor that skips none of the rest.
func eventsText(page *api.Events) string {
	var list strings.Builder
	given, cursor, more := 0, page.Cursor, page.More
	for i, event := range page.Events {
		if list.Len() > maxAnswer {
			cursor, more = page.Events[i-1].Cursor, true
			break
		}
		list.WriteString("\n" + nameOf(event.Location()))
		shown := api.Result{Lines: event.Lines[:min(len(event.Lines), linesOfEvent)]}
		for row := range shown.Rows() {
			list.WriteString(row.Label() + row.Elide(row.Text) + "\n")
		}
		if len(shown.Lines) < len(event.Lines) {
			list.WriteString("(more lines match; search with type:diff shows them)\n")
		}
		given++
	}
	covered := present.OfEvents(page).Without(api.ReasonLines)
	state := "Complete answer"
	switch {
	case warnings(covered) != "":
		state = warnings(covered) + " answer"
	case page.Earlier:
		state = "Newest events"
	case more:
		state = "Next events"
	}
	text := fmt.Sprintf("%s: %s, in order of arrival.\n%s", state, english.Plural(given, "event", ""), notes(covered))
	if page.Earlier {
		text += "- Earlier events are left out. Raise limit, or search the watch's query with type:diff.\n"
	}
	if more {
		return text + "- More events follow. Repeat the call with cursor=" + cursor + "\n" + list.String()
	}
	return text + "- For later events, repeat the call with cursor=" + cursor + "\n" + list.String()
}
