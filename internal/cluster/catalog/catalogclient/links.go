package catalogclient

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// lane is a kind of call that has room of its own on each link.
type lane int

const (
	otherLane lane = iota
	searchLane
	pushLane
	writeLane
	waitLane
	reportLane
	lanes
)

// laneRoom leaves a sixteenth of a link for calls that were given up, and that the catalog has yet to end.
var laneRoom = [lanes]int64{
	searchLane: mux.MaxCalls / 4, pushLane: mux.MaxCalls / 4, writeLane: mux.MaxCalls / 4,
	otherLane: mux.MaxCalls * 7 / 64, waitLane: mux.MaxCalls / 16, reportLane: mux.MaxCalls / 64,
}

// laneOf keeps pushes apart from other writes, so that no revocation waits for a slow store.
func laneOf(method string, request any) lane {
	if command, isWrite := request.(*wire.Command); isWrite && command.GetAccept() != nil {
		return pushLane
	}
	return laneOfMethod[method]
}

var laneOfMethod = map[string]lane{
	wire.Catalog_Begin_FullMethodName:            searchLane,
	wire.Catalog_Describe_FullMethodName:         searchLane,
	wire.Catalog_Identify_FullMethodName:         searchLane,
	wire.Catalog_Submit_FullMethodName:           writeLane,
	wire.Catalog_RelaySubmit_FullMethodName:      writeLane,
	wire.Catalog_AwaitPush_FullMethodName:        waitLane,
	wire.Catalog_Report_FullMethodName:           reportLane,
	wire.Catalog_GetMap_FullMethodName:           reportLane,
	wire.Catalog_CheckPushes_FullMethodName:      reportLane,
	wire.Catalog_RelayCheckPushes_FullMethodName: reportLane,
}

// links has one link for each catalog.
type links struct {
	dial      func(address string) grpc.ClientConnInterface
	byAddress sync.Map
}

// link divides the calls that a catalog takes from one process among the lanes. A catalog refuses any call past its limit, so without
// them, writes that wait for a slow log would shut out searches, and the reports that let the log go on. A call waits here for room in its lane.
type link struct {
	grpc.ClientConnInterface
	lanes [lanes]*semaphore.Weighted
}

func (ls *links) catalogAt(address string) wire.CatalogClient {
	fresh := &link{ClientConnInterface: ls.dial(address)}
	for i, room := range laneRoom {
		fresh.lanes[i] = semaphore.NewWeighted(room)
	}
	kept, _ := ls.byAddress.LoadOrStore(address, fresh)
	return wire.NewCatalogClient(kept.(*link))
}

// Invoke implements grpc.ClientConnInterface.
func (l *link) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	room := l.lanes[laneOf(method, request)]
	if err := room.Acquire(ctx, 1); err != nil {
		return status.FromContextError(err).Err()
	}
	defer room.Release(1)
	return l.ClientConnInterface.Invoke(ctx, method, request, response, options...)
}
