package wire

// CodeNoRoom refuses a push for want of room that may return. A gateway answers it as too_large with
// Retry-After, which a push that is past a lasting limit never gets.
const CodeNoRoom = "no_room"
