package disk

// Tables that every search uses are quickest in memory of their own, and no corpus may make a process run out of that.
// So a table is resident if it is small, or while all that are take at most one part in residentShare of what the
// cache and they have together. That is twice what a full shard needs. Any other is read through the cache.
const residentShare = 8

// Residence is a table's right to stay in memory. The zero Residence holds nothing.
type Residence struct {
	cache *Cache
	bytes int64
}

// Reside asks for a Residence for so many bytes.
func (d *Disk) Reside(bytes int64) (_ Residence, ok bool) {
	switch {
	case bytes <= d.LargestTable():
		return Residence{}, true
	case d.TableLimit != 0:
		return Residence{}, false
	}
	c := d.Cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if (c.resident+bytes)*residentShare > int64(c.limit)*PageSize+c.resident {
		return Residence{}, false
	}
	c.resident += bytes
	return Residence{c, bytes}, true
}

// End gives the room back. Call it once.
func (r Residence) End() {
	if r.cache == nil {
		return
	}
	r.cache.mu.Lock()
	defer r.cache.mu.Unlock()
	r.cache.resident -= r.bytes
}
