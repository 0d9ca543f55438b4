package plot

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// A chart's plotting area and the space round it, in pixels.
const (
	areaWidth    = 430
	areaHeight   = 190
	marginLeft   = 62
	marginRight  = 18
	marginTop    = 44
	marginBottom = 40
	chartWidth   = marginLeft + areaWidth + marginRight
	chartHeight  = marginTop + areaHeight + marginBottom
)

// axis maps values to the range from 0 to 1.
type axis struct {
	low, high   float64
	logarithmic bool
	label       func(float64) string
}

func (a axis) place(value float64) float64 {
	value = min(max(value, a.low), a.high)
	if a.logarithmic {
		return math.Log(value/a.low) / math.Log(a.high/a.low)
	}
	return (value - a.low) / (a.high - a.low)
}

// ticks are powers of ten on a logarithmic axis, and up to seven round
// numbers on a linear one.
func (a axis) ticks() (values []float64) {
	if a.logarithmic {
		for power := math.Ceil(math.Log10(a.low) - 1e-9); power <= math.Log10(a.high)+1e-9; power++ {
			values = append(values, math.Pow(10, power))
		}
		return values
	}
	step := math.Pow(10, math.Floor(math.Log10((a.high-a.low)/7)))
	for _, factor := range []float64{2, 2.5, 2} {
		if (a.high-a.low)/step > 7 {
			step *= factor
		}
	}
	for n := math.Ceil(a.low / step); n*step <= a.high; n++ {
		values = append(values, n*step+0) // adding zero turns -0 into 0
	}
	return values
}

type point struct{ x, y float64 }

type line struct {
	name, colour string
	points       []point
}

// band shades a stretch of the x axis.
type band struct {
	name, colour string
	from, to     float64
}

type chart struct {
	title, xTitle string
	x, y          axis
	lines         []line
	bands         []band
	limit         float64 // drawn dashed, if not zero
	limitName     string
}

// canvas writes SVG elements, and escapes every text.
type canvas struct{ strings.Builder }

func (c *canvas) add(format string, args ...any) { fmt.Fprintf(c, format+"\n", args...) }

func (c *canvas) text(x, y float64, style, text string) {
	c.add(`<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, style, html.EscapeString(text))
}

func (ch chart) px(x float64) float64 { return ch.x.place(x) * areaWidth }
func (ch chart) py(y float64) float64 { return (1 - ch.y.place(y)) * areaHeight }

func (ch chart) draw(c *canvas, left, top int) {
	c.add(`<g transform="translate(%d %d)">`, left+marginLeft, top+marginTop)
	c.text(0, -26, `font-size="13" font-weight="600"`, ch.title)
	for _, b := range ch.bands {
		c.add(`<rect x="%.1f" width="%.1f" height="%d" fill="%s"/>`, ch.px(b.from), max(ch.px(b.to)-ch.px(b.from), 1), areaHeight, b.colour)
	}
	ch.drawGrid(c)
	for _, b := range ch.bands {
		c.text(ch.px(b.from)+3, 12, `fill="#57606a"`, b.name)
	}
	legend := 0.0
	for _, l := range ch.lines {
		var path strings.Builder
		for _, p := range l.points {
			fmt.Fprintf(&path, "%.1f,%.1f ", ch.px(p.x), ch.py(p.y))
		}
		c.add(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5" stroke-linejoin="round"/>`, path.String(), l.colour)
		c.add(`<rect x="%.1f" y="-13" width="12" height="3" fill="%s"/>`, legend, l.colour)
		c.text(legend+16, -8, "", l.name)
		legend += 30 + 5.8*float64(len(l.name))
	}
	c.add(`</g>`)
}

func (ch chart) drawGrid(c *canvas) {
	for _, y := range ch.y.ticks() {
		c.add(`<path d="M0 %.1fH%d" stroke="#d8dee4" stroke-width="0.7"/>`, ch.py(y), areaWidth)
		c.text(-6, ch.py(y)+4, `text-anchor="end"`, ch.y.label(y))
	}
	for _, x := range ch.x.ticks() {
		c.add(`<path d="M%.1f %dv4" stroke="#57606a"/>`, ch.px(x), areaHeight)
		c.text(ch.px(x), areaHeight+16, `text-anchor="middle"`, ch.x.label(x))
	}
	c.text(areaWidth/2, areaHeight+31, `text-anchor="middle" fill="#57606a"`, ch.xTitle)
	if ch.limit > 0 {
		c.add(`<path d="M0 %.1fH%d" stroke="#cf222e" stroke-dasharray="4 4" stroke-width="0.8"/>`, ch.py(ch.limit), areaWidth)
		c.text(3, ch.py(ch.limit)-4, `fill="#cf222e"`, ch.limitName)
	}
}
