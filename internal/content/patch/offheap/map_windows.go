package offheap

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

const atRandom, notNeeded, soonNeeded = 0, 0, 0

func advise([]byte, int) {}

func mapMemory(size int) ([]byte, error) { return mapView(windows.InvalidHandle, size) }

func mapShared(file *os.File, size int) ([]byte, error) {
	return mapView(windows.Handle(file.Fd()), size)
}

// mapView takes InvalidHandle for the paging file.
func mapView(file windows.Handle, size int) ([]byte, error) {
	mapping, err := windows.CreateFileMapping(file, nil, windows.PAGE_READWRITE, uint32(size>>32), uint32(size), nil)
	if err != nil {
		return nil, err
	}
	defer windows.CloseHandle(mapping) // the view keeps it
	address, err := windows.MapViewOfFile(mapping, windows.FILE_MAP_WRITE, 0, 0, uintptr(size))
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*byte)(unsafe.Add(nil, address)), size), nil
}

func unmap(mapped []byte) error { return windows.UnmapViewOfFile(uintptr(unsafe.Pointer(&mapped[0]))) }
