package placement

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

// roomsFormat is the only one in which the log keeps how much memory each process has left, by which its leaders refused pushes.
const roomsFormat = 6

func roomKey(process string) rows.Key { return rows.In(rows.TableRoom).Text(process) }

// KeepRooms stores the rooms that the entry has. The first entry of a later format deletes them all.
func (t *Txn) KeepRooms() {
	if t.meta.Format > roomsFormat && t.entry.Before.Format == roomsFormat {
		t.forgetRooms()
	}
	if t.meta.Format != roomsFormat {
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
