//! Draws stacked panels of line charts as SVG.

use std::ops::Range;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

const WIDTH: u32 = 1200;
const PANEL_HEIGHT: u32 = 340;
/// Width of the legend, which is to the right of a panel so that it covers no data.
const LEGEND_WIDTH: u32 = 200;
const FONT: &str = "sans-serif";
/// Paul Tol's vibrant and muted colors, which readers with color blindness can tell apart.
const COLORS: [RGBColor; 10] = [
    RGBColor(0, 119, 187),
    RGBColor(238, 119, 51),
    RGBColor(204, 51, 17),
    RGBColor(0, 153, 136),
    RGBColor(238, 51, 119),
    RGBColor(51, 187, 238),
    RGBColor(51, 34, 136),
    RGBColor(153, 153, 51),
    RGBColor(136, 34, 85),
    RGBColor(120, 120, 120),
];
const BAND_COLOR: RGBColor = RGBColor(240, 240, 240);

/// One line. An infinite value is drawn as a cross at the top, and NaN as a gap.
pub(super) struct Series {
    pub label: String,
    pub points: Vec<(f64, f64)>,
}

/// The scale of a vertical axis.
#[derive(Clone, Copy)]
pub(super) enum Scale {
    /// From 0.
    Linear,
    /// From the power of ten below the lowest positive value.
    Logarithmic,
}

/// One chart.
pub(super) struct Panel {
    pub title: &'static str,
    pub scale: Scale,
    pub series: Vec<Series>,
}

/// The horizontal axis that all panels share.
pub(super) struct Axis {
    /// Without a description, the axis has no numbers.
    pub description: Option<&'static str>,
    pub end: f64,
    /// Named ranges, which are shaded alternately.
    pub bands: Vec<(String, Range<f64>)>,
}

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

pub(super) fn draw_panels(axis: &Axis, panels: &[Panel]) -> Result<String> {
    let mut svg = String::new();
    {
        let size = (WIDTH, PANEL_HEIGHT * panels.len() as u32);
        let root = SVGBackend::with_string(&mut svg, size).into_drawing_area();
        root.fill(&WHITE)?;
        for (area, panel) in root.split_evenly((panels.len(), 1)).iter().zip(panels) {
            let (chart_area, legend_area) = area.split_horizontally(WIDTH - LEGEND_WIDTH);
            let values = (panel.series.iter().flat_map(|series| &series.points))
                .map(|&(_, value)| value)
                .filter(|value| value.is_finite() && *value > 0.0);
            let max = values.clone().reduce(f64::max).unwrap_or(1.0);
            // The margin above the maximum holds the names of the bands and the crosses.
            match panel.scale {
                Scale::Linear => {
                    let range = 0.0..max * 1.25;
                    draw_chart(&chart_area, axis, panel, range.clone(), range)?;
                }
                Scale::Logarithmic => {
                    let min = 10f64.powf(values.fold(max, f64::min).log10().floor());
                    let range = min..(max * (max / min).powf(0.25)).max(min * 10.0);
                    let ticks = (0..).flat_map(|exponent| {
                        [1.0, 2.0, 5.0].map(|factor| factor * min * 10f64.powi(exponent))
                    });
                    let ticks = ticks.take_while(|tick| *tick <= range.end).collect();
                    let coordinates =
                        LogCoord::from(range.clone().log_scale()).with_key_points(ticks);
                    draw_chart(&chart_area, axis, panel, range, coordinates)?;
                }
            }
            draw_legend(&legend_area, panel)?;
        }
        root.present()?;
    }
    Ok(svg)
}

fn draw_chart<Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>>(
    area: &Area<'_>,
    axis: &Axis,
    panel: &Panel,
    Range { start: bottom, end: top }: Range<f64>,
    coordinates: Y,
) -> Result<()> {
    let mut chart = ChartBuilder::on(area)
        .caption(panel.title, (FONT, 20))
        .margin(10)
        .x_label_area_size(40)
        .y_label_area_size(65)
        .build_cartesian_2d(0.0..axis.end, coordinates)?;
    let shaded_bands = axis.bands.iter().skip(1).step_by(2);
    chart.draw_series(shaded_bands.map(|(_, range)| {
        Rectangle::new([(range.start, top), (range.end, bottom)], BAND_COLOR.filled())
    }))?;
    chart
        .configure_mesh()
        .disable_x_mesh()
        .x_labels(if axis.description.is_some() { 15 } else { 0 })
        .x_desc(axis.description.unwrap_or_default())
        .x_label_formatter(&format_number)
        .y_label_formatter(&format_number)
        .y_labels(8)
        .max_light_lines(0)
        .label_style((FONT, 15))
        .draw()?;
    // Names alternate between two rows, so that those of narrow bands do not overlap.
    chart.draw_series(axis.bands.iter().zip([4, 18].into_iter().cycle()).map(
        |((name, range), offset)| {
            let style = TextStyle::from((FONT, 14)).pos(Pos::new(HPos::Center, VPos::Top));
            EmptyElement::at((range.start.midpoint(range.end), top))
                + Text::new(name.clone(), (0, offset), style)
        },
    ))?;

    for (index, series) in panel.series.iter().enumerate() {
        let color = COLORS[index % COLORS.len()];
        let points: Vec<_> = (series.points.iter().copied())
            .filter(|(x, _)| (0.0..=axis.end).contains(x))
            .map(|(x, y)| (x, if y < bottom { bottom } else { y }))
            .collect();
        for segment in points.split(|(_, y)| !y.is_finite()) {
            let line = LineSeries::new(segment.iter().copied(), color.filled().stroke_width(2));
            chart.draw_series(line.point_size(if segment.len() == 1 { 3 } else { 0 }))?;
        }
        let offset = (0, 36 + 7 * (panel.series.len() - 1 - index) as i32);
        chart.draw_series(points.iter().filter(|(_, y)| y.is_infinite()).map(|&(x, _)| {
            EmptyElement::at((x, top)) + Cross::new(offset, 3, color.stroke_width(2))
        }))?;
    }
    Ok(())
}

fn draw_legend(area: &Area<'_>, panel: &Panel) -> Result<()> {
    for (index, series) in panel.series.iter().enumerate() {
        let (color, y) = (COLORS[index % COLORS.len()], 50 + 20 * index as i32);
        area.draw(&PathElement::new([(0, y), (20, y)], color.stroke_width(3)))?;
        let style = TextStyle::from((FONT, 15)).pos(Pos::new(HPos::Left, VPos::Center));
        area.draw(&Text::new(series.label.as_str(), (26, y), style))?;
    }
    Ok(())
}

/// Omits trailing zeros and floating-point error.
fn format_number(value: &f64) -> String {
    ((value * 1e6).round() / 1e6).to_string()
}
