//go:build !amd64

package match

func (p *probe) next(text []byte, from, to int) int { return p.nextPortable(text, from, to) }

func (p *probe) mark(text []byte, marks []uint64) { p.markPortable(text, marks) }
