package placement

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// roomsFormat is the first in which the log keeps the room that each process has for its tables.
const roomsFormat = 6

func roomKey(process string) rows.Key { return rows.In(rows.TableRoom).Text(process) }

// Rooms returns what leaders have logged of each process's room, by its name.
func (v *View) Rooms() map[string]*wire.ProcessRoom {
	rooms := map[string]*wire.ProcessRoom{}
	for _, value := range v.rows.Under(rows.In(rows.TableRoom)) {
		room := &wire.ProcessRoom{}
		v.rows.Decode(value, room)
		rooms[room.Name] = room
	}
	return rooms
}

// KeepRooms stores the rooms that the entry has.
func (t *Txn) KeepRooms() {
	if !t.meta.HasFormat(roomsFormat) {
		return
	}
	for _, room := range t.entry.Batch.Rooms {
		if len(room.Shards) == 0 {
			t.rows.Delete(roomKey(room.Name))
		} else {
			t.rows.Put(roomKey(room.Name), room)
		}
	}
}

func (t *Txn) forgetRooms() {
	for k := range t.rows.Under(rows.In(rows.TableRoom)) {
		t.rows.Delete(rows.In(rows.TableRoom).Raw(k))
	}
}
