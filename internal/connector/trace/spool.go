package trace

import (
	"bytes"
	"fmt"
	"os"
)

// spoolMemory lets small inputs work where no directory can be written, as in a container with a read-only root.
const spoolMemory = 16 << 20

// Spool keeps what is written to it to be read again: in memory at first, and then in a temporary file. The zero value is empty.
type Spool struct {
	memory []byte // nil once there is a file
	file   *os.File
}

func (s *Spool) Write(p []byte) (int, error) {
	if s.file == nil && len(s.memory)+len(p) <= spoolMemory {
		s.memory = append(s.memory, p...)
	} else if err := s.spill(p); err != nil {
		return 0, fmt.Errorf("an input this large needs a temporary file; set TMPDIR to a directory with room: %w", err)
	}
	return len(p), nil
}

func (s *Spool) spill(p []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "twinsurge-send-"); err != nil {
			return err
		}
		os.Remove(s.file.Name()) // it lasts while it is open
		if _, err := s.file.Write(s.memory); err != nil {
			return err
		}
		s.memory = nil
	}
	_, err = s.file.Write(p)
	return err
}

// ReadAt is that of io.ReaderAt.
func (s *Spool) ReadAt(p []byte, offset int64) (int, error) {
	if s.file != nil {
		return s.file.ReadAt(p, offset)
	}
	return bytes.NewReader(s.memory).ReadAt(p, offset)
}

// Close frees the temporary file.
func (s *Spool) Close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
