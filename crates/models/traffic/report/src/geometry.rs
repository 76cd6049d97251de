//! The links as FlatGeobuf, which QGIS and GDAL open as it is. `link` joins them to `link_stats`.

use std::io::Write;

use anyhow::Result;
use flatgeobuf::geozero::{ColumnValue, FeatureProcessor, GeomProcessor, PropertyProcessor};
use flatgeobuf::{ColumnType, FgbCrs, FgbWriter, FgbWriterOptions, GeometryType};
use serde_json::Value;
use tidewarp_traffic::Link;

use crate::roads::{LinkName, Point, Roads};
use crate::tallies::Morning;

const COLUMNS: [(&str, ColumnType); 12] = [
    ("link", ColumnType::Long),
    ("link_id", ColumnType::String),
    ("from_node_id", ColumnType::String),
    ("to_node_id", ColumnType::String),
    ("street", ColumnType::String),
    ("length_m", ColumnType::Float),
    ("free_flow_ms", ColumnType::Long),
    ("total_volume", ColumnType::Long),
    ("total_delay_ms", ColumnType::Long),
    ("worst_travel_ms", ColumnType::Long),
    ("longest_queue", ColumnType::Long),
    ("expansion", ColumnType::Double),
];

pub fn write(morning @ Morning { roads, links, .. }: &Morning, out: &mut dyn Write) -> Result<()> {
    let mut layer = layer(roads, COLUMNS)?;
    for link in roads.links() {
        let (LinkName { id, from, to }, totals) = (roads.link_name(&link), links.totals(link.id));
        let sum = |sum: u64| morning.has_link_stats().then_some(ColumnValue::Long(sum as i64));
        let values: [_; COLUMNS.len()] = [
            Some(ColumnValue::Long(link.id.into())),
            Some(ColumnValue::String(&id)),
            Some(ColumnValue::String(&from)),
            Some(ColumnValue::String(&to)),
            Some(ColumnValue::String(roads.street(link.id))),
            Some(ColumnValue::Float(link.length_m)),
            Some(ColumnValue::Long(link.free_flow_ms.into())),
            sum(totals.vehicles.into()),
            sum(totals.delay_ms),
            sum(totals.worst_ms.into()),
            sum(totals.longest_queue.into()),
            Some(ColumnValue::Double(roads.expansion())),
        ];
        add(&mut layer, roads.shape(&link), COLUMNS.iter().map(|column| column.0).zip(values))?;
    }
    Ok(layer.write(out)?)
}

/// The same for any table of links. Its first row shows what kind each column is.
pub fn write_sheet(
    roads: &Roads,
    headings: &[String],
    links: &[Link],
    rows: &[Vec<Value>],
    out: &mut dyn Write,
) -> Result<()> {
    let kind = |value: &Value| match value {
        Value::String(_) => ColumnType::String,
        _ if value.is_i64() => ColumnType::Long,
        _ => ColumnType::Double,
    };
    let headings = || headings.iter().map(String::as_str);
    let mut layer = layer(roads, headings().zip(rows.first().into_iter().flatten().map(kind)))?;
    for (link, row) in links.iter().zip(rows) {
        let values = row.iter().map(|value| {
            let number = value.as_i64().map(ColumnValue::Long).or(value.as_f64().map(ColumnValue::Double));
            number.or(value.as_str().map(ColumnValue::String))
        });
        add(&mut layer, roads.shape(link), headings().zip(values))?;
    }
    Ok(layer.write(out)?)
}

fn layer<'a>(
    roads: &Roads,
    columns: impl IntoIterator<Item = (&'a str, ColumnType)>,
) -> Result<FgbWriter<'static>> {
    let options = FgbWriterOptions {
        crs: crs(roads.coordinate_system()),
        promote_to_multi: false,
        ..Default::default()
    };
    let mut layer = FgbWriter::create_with_options("links", GeometryType::LineString, options)?;
    columns.into_iter().for_each(|(name, kind)| layer.add_column(name, kind, |_, _| {}));
    Ok(layer)
}

/// A link with no shape is left out.
fn add<'a>(
    layer: &mut FgbWriter,
    shape: Vec<Point>,
    values: impl Iterator<Item = (&'a str, Option<ColumnValue<'a>>)>,
) -> Result<()> {
    if shape.is_empty() {
        return Ok(());
    }
    layer.linestring_begin(true, shape.len(), 0)?;
    shape.into_iter().enumerate().try_for_each(|(index, [x, y])| layer.xy(x, y, index))?;
    layer.linestring_end(true, 0)?;
    for (index, (name, value)) in values.enumerate() {
        value.map(|value| layer.property(index, name, &value)).transpose()?;
    }
    Ok(layer.feature_end(0)?)
}

/// A system without an EPSG code is left unknown, for the user to choose in the GIS.
fn crs(name: Option<&str>) -> FgbCrs<'static> {
    let code = name.and_then(|name| name.strip_prefix("EPSG:")?.parse().ok());
    FgbCrs { org: code.and(Some("EPSG")), code: code.unwrap_or(0), ..Default::default() }
}
