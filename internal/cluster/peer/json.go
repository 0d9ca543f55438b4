package peer

import "encoding/json"

// WriteJSON sends a value as one frame. It suits messages that are rare.
func WriteJSON[T any](conn *Conn, value T) error {
	frame, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return conn.WriteFrames(frame)
}

// ReadJSON receives what WriteJSON sent.
func ReadJSON[T any](conn *Conn) (value T, err error) {
	frame, err := conn.ReadFrame()
	if err != nil {
		return value, err
	}
	err = json.Unmarshal(frame, &value)
	return value, err
}
