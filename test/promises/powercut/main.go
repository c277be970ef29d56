// Powercut does to a dead node's directory what a power cut might have done to its unsynced writes.
//
//	powercut FAULTS_FILE DATA_DIR
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: powercut FAULTS_FILE DATA_DIR")
	}
	loss, err := faults.Control(os.Args[1]).LosePower(os.Args[2], rand.New(rand.NewPCG(rand.Uint64(), 0)))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d bytes and %d names lost, %d files torn\n", loss.Bytes, loss.Names, loss.Torn)
}
