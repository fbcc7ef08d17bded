package state

import "github.com/spur-search/spur/internal/wire"

// RoomsFormat is the first in which the log keeps the room that each process has for its tables.
const RoomsFormat = 6

func roomKey(process string) key { return in(tableRoom).text(process) }

// Rooms returns what leaders have logged of each process's room, by its name.
func (v *View) Rooms() map[string]*wire.ProcessRoom {
	rooms := map[string]*wire.ProcessRoom{}
	for _, value := range v.under(in(tableRoom)) {
		room := &wire.ProcessRoom{}
		v.decode(value, room)
		rooms[room.Name] = room
	}
	return rooms
}

func (t *txn) keepRooms() {
	if !t.HasFormat(RoomsFormat) {
		return
	}
	for _, room := range t.batch.Rooms {
		if len(room.Shards) == 0 {
			t.delete(roomKey(room.Name))
		} else {
			t.put(roomKey(room.Name), room)
		}
	}
}

func (t *txn) forgetRooms() {
	for k := range t.under(in(tableRoom)) {
		t.delete(in(tableRoom).raw(k))
	}
}
