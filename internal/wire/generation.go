package wire

// GenerationGap is the least number of epochs that a recovery skips. At the leader's
// fastest pace, 50 entries a second, a lost history takes over two years to use them.
const GenerationGap = 1 << 32

// Previous returns the epoch of the update before this one.
func (u *Update) Previous() uint64 { return u.Epoch - 1 - u.Skipped }
