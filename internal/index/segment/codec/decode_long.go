package codec

// longText is the size from which a block is decoded in Go. Assembly can't be interrupted, so while
// it decodes a line of 50 MB, a garbage collection stops every other goroutine and waits for it.
const longText = 1 << 20

// copyStep bounds one copy, which can't be interrupted either.
const copyStep = 256 << 10

// decodeLong fills dst exactly from an LZ4 block, and reports whether it could.
func decodeLong(dst, block []byte) bool {
	at := 0
	for len(block) > 0 {
		token := int(block[0])
		var literals, matched int
		literals, block = readLength(token>>4, block[1:])
		if literals > len(block) || literals > len(dst)-at {
			return false
		}
		for end := at + literals; at < end; {
			n := copy(dst[at:min(end, at+copyStep)], block)
			at, block = at+n, block[n:]
		}
		if len(block) < 2 {
			break
		}
		from := at - (int(block[0]) | int(block[1])<<8)
		matched, block = readLength(token&15, block[2:])
		end := at + matched + 4
		if from == at || from < -len(dictionary) || end > len(dst) {
			return false
		}
		if from < 0 {
			at += copy(dst[at:end], dictionary[len(dictionary)+from:])
			from = 0
		}
		// A match may overlap itself. Each copy is of whole periods, and doubles what there is to copy from.
		for at < end {
			n := copy(dst[at:end], dst[from:at])
			at += n
			if n >= copyStep {
				from += n
			}
		}
	}
	return at == len(dst) && len(block) == 0
}

// readLength finishes a length of which a token holds the first four bits.
func readLength(length int, block []byte) (int, []byte) {
	for more := length == 15; more && len(block) > 0; block = block[1:] {
		length += int(block[0])
		more = block[0] == 255
	}
	return length, block
}
