package codec

import "sync"

var paddedDictionary = sync.OnceValue(func() []byte {
	return append(dictionary[:DictionarySize:DictionarySize], make([]byte, Slack)...)[:DictionarySize]
})

// decodeFast fills dst exactly from block, or gives up: on damage, and on a match
// that passes the dictionary's end. Both slices need Slack bytes of spare capacity.
func decodeFast(dst, block []byte) bool { return decodeAsm(dst, block, paddedDictionary()) }

//go:noescape
func decodeAsm(dst, block, dictionary []byte) bool
