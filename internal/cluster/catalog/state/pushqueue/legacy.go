package pushqueue

// DropRow is what formats 1 and 2 did in place of KeepForLag, for the pushes of a deleted repository.
func (t *Txn) DropRow(push *Pending) { t.rows.Delete(pushKey(push.Push.Seq)) }
