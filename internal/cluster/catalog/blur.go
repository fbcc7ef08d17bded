package catalog

import (
	"maps"
	"math/rand/v2"
)

// blurred stands for a measure of the disks in the verdicts on a token that can only push.
//
// The disks store a content once. A token that could find the room to the byte by refusals could push a guess at another owner's file,
// find the room again, and so learn whether the file was stored. Fresh noise on each verdict would average out, and fixed steps can be
// approached. So shown stays as it is, however often it is asked for, until the measure leaves a band whose ends are secret. All three
// are then drawn anew. A file that is small beside the measure almost never moves it out of the band, and each new
// draw costs the token a real change of a sixth of the measure. It is the sparse vector technique of differential privacy.
type blurred struct {
	// shown is at most low, so it never promises room that isn't there.
	shown, low, high float64
}

func (b *blurred) holds(measure float64) bool { return b.low <= max(0, measure) && measure <= b.high }

func (b *blurred) follow(measure float64) {
	if b.holds(measure) {
		return
	}
	between := func(least, most float64) float64 { return max(0, measure) * (least + (most-least)*rand.Float64()) }
	b.shown, b.low, b.high = between(0.55, 0.7), between(0.7, 0.85), between(1.2, 1.5)
}

// blurredRoom has a blurred value for each of the measures.
type blurredRoom struct {
	room, best, unpromised blurred
	held                   map[uint32]blurred
}

// follow gives the three rooms one draw while all lie in the first one's band. A push that only the difference
// between two draws kept out would be told to wait for earlier ones, and would wait for ever.
func (b *blurredRoom) follow(exact measures, holdings map[uint32]float64) {
	b.room.follow(exact.room)
	b.best.followBeside(b.room, exact.best)
	b.unpromised.followBeside(b.room, exact.unpromised)
	if b.held == nil {
		b.held = map[uint32]blurred{}
	}
	maps.DeleteFunc(b.held, func(owner uint32, _ blurred) bool { return holdings[owner] == 0 })
	for owner, bytes := range holdings {
		held := b.held[owner]
		held.follow(bytes)
		b.held[owner] = held
	}
}

func (b *blurred) followBeside(other blurred, measure float64) {
	if other.holds(measure) {
		*b = other
	}
	b.follow(measure)
}

func (b *blurredRoom) measures(owner uint32) measures {
	return measures{room: b.room.shown, best: b.best.shown, unpromised: b.unpromised.shown, held: b.held[owner].shown}
}
