package gateway

import (
	"bytes"
	"context"
	"io"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
)

// The door gives out memory from rooms. A request takes all that it needs of a room at once, and the teams' room after any other.
// Requests that each held a part while they waited for more could fill their caller's share, and wait for each other.

const (
	// roomBytes is the memory for bodies, lists, tool calls and large answers. Those who write have so much, and all others as much again.
	roomBytes = 256 << 20
	// lobbyBytes is for the answers that wait for room.
	lobbyBytes = roomBytes / 2
	// mostRoom is the most that one request is charged.
	mostRoom = roomBytes / 4
	// freeBytes of a body or an answer need no room, being of the order of a connection's own buffers.
	freeBodyBytes, freeAnswerBytes = 16 << 10, 256 << 10
	// bodyGrowth is the most memory that a byte of JSON takes once it is decoded, as in a list of short names.
	bodyGrowth = 8

	// toolCallMemory also covers the requests that a tool makes, which come one at a time.
	listingMemory, toolCallMemory = 1 << 20, 4 << 20
	// teamMemory holds the most members with the longest names. Nothing tells a team's size before it is read.
	// The teams' room is for two reads and a change, or the reverse.
	teamMemory, teamsRoomBytes = 64 << 20, 4 * teamMemory
)

// roomFor returns the memory of a request whose body needs room for so many bytes.
func (r route) roomFor(bodyBytes int64) int64 {
	memory := bodyBytes * bodyGrowth
	switch r.load {
	case listing:
		memory += listingMemory
	case toolCall:
		memory += toolCallMemory
	}
	return min(memory, mostRoom)
}

// takeRoom waits for memory, which the request holds to its end. It does nothing if the request has room already, or is part of a tool call, which has.
func (c *call) takeRoom(memory int64) error {
	if memory == 0 || len(c.held) > 0 || c.outer != nil {
		return nil
	}
	account := c.account
	if c.account.Writes() && memory > 2*limits.CommandBytes*bodyGrowth {
		account = account.InLine("large " + c.r.Method) // A removal of readers must not wait in line behind whole teams.
	}
	return c.hold(c.room, account, min(memory, mostRoom))
}

// takeTeamRoom waits for the memory of a whole team. It ends the request's turn, for which those who have that memory may be waiting.
func (d *door) takeTeamRoom(c *call) error {
	c.endTurn()
	return c.hold(d.teamsRoom, admit.Caller{Kind: admit.Admin, Line: c.r.Method}, teamMemory)
}

func (c *call) hold(room *admit.Queue, account admit.Caller, memory int64) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), doorPatience)
	defer cancel()
	ticket, err := room.Enter(ctx, account, admit.Need{Memory: memory})
	if err != nil {
		return err
	}
	c.held = append(c.held, ticket)
	return nil
}

// holdAnswer takes room for an answer that must wait for its reader, unless its route's room covers it.
func (c *call) holdAnswer(answer []byte) error {
	if len(answer) <= freeAnswerBytes || c.answerHasRoom || c.outer != nil {
		return nil
	}
	memory := min(int64(cap(answer)), mostRoom)
	// The answer is in memory while it waits for that room, so only so many may wait.
	now, cancel := context.WithCancel(c.r.Context())
	cancel()
	waiting, err := c.lobby.Enter(now, c.account, admit.Need{Memory: memory})
	if err != nil {
		return err
	}
	defer waiting.Leave()
	c.body = nil
	c.leaveRooms()
	return c.takeRoom(memory)
}

func (c *call) leaveRooms() {
	for _, ticket := range c.held {
		ticket.Leave()
	}
	c.held = nil
}

// readBody reads all of the body, even one that the handler will ignore. Otherwise net/http would wait for it at the answer's first byte.
func (c *call) readBody(route route) error {
	if c.read {
		return nil
	}
	limit := int64(limits.ReadRequestBytes)
	if route.who >= adminReader {
		limit = limits.RequestBytes
	}
	tooLarge := func() error {
		return api.Errorf(api.CodeTooLarge, "Send less in one request.", "the body is over %d MiB", limit>>20)
	}
	expected := c.r.ContentLength
	if expected > limit {
		return tooLarge()
	}
	if expected < 0 {
		expected = limit
	}
	body := new(bytes.Buffer)
	if err := c.readInto(body, freeBodyBytes); err != nil {
		return err
	}
	if !c.read {
		if err := c.takeRoom(route.roomFor(expected)); err != nil {
			return err
		}
		body.Grow(int(max(0, c.r.ContentLength)))
		if err := c.readInto(body, limit+1-int64(body.Len())); err != nil {
			return err
		}
		if len(c.held) > 0 { // A body of unknown length may have needed far less.
			c.held[0].Release(max(0, route.roomFor(expected)-route.roomFor(int64(body.Len()))))
		}
	}
	if int64(body.Len()) > limit {
		return tooLarge()
	}
	c.body = body.Bytes()
	return nil
}

// readInto counts as one wait for the client, so that a trickle keeps its memory no better than silence does.
func (c *call) readInto(body *bytes.Buffer, most int64) error {
	c.client.Await()
	defer c.client.Resume()
	if _, err := body.ReadFrom(io.LimitReader(c, most)); err != nil {
		return api.Errorf(api.CodeInvalidRequest, "Send the whole request again.", "the body can't be read: %v", err)
	}
	return nil
}
