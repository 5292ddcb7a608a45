//go:build !refract_static

package refract

// #cgo pkg-config: refract
import "C"
