//go:build !amd64

package codec

func decodeFast(_, _ []byte) bool { return false }
