package wire

// Add counts another census so many times.
func (c *Census) Add(other *Census, times uint64) {
	c.Files += times * other.GetFiles()
	c.BinarySources += times * other.GetBinarySources()
	c.LfsSources += times * other.GetLfsSources()
	c.Sources += times * other.GetSources()
	c.Undefined += times * other.GetUndefined()
}
