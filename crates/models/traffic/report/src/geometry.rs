//! The links as FlatGeobuf, which QGIS and GDAL open as it is. `link` joins them to `link_stats`.

use std::io::Write;

use anyhow::Result;
use flatgeobuf::geozero::{ColumnValue, FeatureProcessor, GeomProcessor, PropertyProcessor};
use flatgeobuf::{ColumnType, FgbCrs, FgbWriter, FgbWriterOptions, GeometryType};

use crate::roads::LinkName;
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

pub fn write(Morning { roads, links, .. }: &Morning, out: &mut dyn Write) -> Result<()> {
    let options = FgbWriterOptions {
        crs: crs(roads.coordinate_system()),
        promote_to_multi: false,
        ..Default::default()
    };
    let mut layer = FgbWriter::create_with_options("links", GeometryType::LineString, options)?;
    COLUMNS.into_iter().for_each(|(name, kind)| layer.add_column(name, kind, |_, _| {}));
    for link in roads.links() {
        let shape = roads.shape(&link);
        if shape.is_empty() {
            continue;
        }
        layer.linestring_begin(true, shape.len(), 0)?;
        shape.into_iter().enumerate().try_for_each(|(index, [x, y])| layer.xy(x, y, index))?;
        layer.linestring_end(true, 0)?;
        let (LinkName { id, from, to }, totals) = (roads.link_name(&link), links.totals(link.id));
        let values: [_; COLUMNS.len()] = [
            ColumnValue::Long(link.id.into()),
            ColumnValue::String(&id),
            ColumnValue::String(&from),
            ColumnValue::String(&to),
            ColumnValue::String(roads.street(link.id)),
            ColumnValue::Float(link.length_m),
            ColumnValue::Long(link.free_flow_ms.into()),
            ColumnValue::Long(totals.vehicles.into()),
            ColumnValue::Long(totals.delay_ms as i64),
            ColumnValue::Long(totals.worst_ms.into()),
            ColumnValue::Long(totals.longest_queue.into()),
            ColumnValue::Double(roads.expansion()),
        ];
        for (index, value) in values.iter().enumerate() {
            layer.property(index, COLUMNS[index].0, value)?;
        }
        layer.feature_end(0)?;
    }
    Ok(layer.write(out)?)
}

/// A system without an EPSG code is left unknown, for the user to choose in the GIS.
fn crs(name: Option<&str>) -> FgbCrs<'static> {
    let code = name.and_then(|name| name.strip_prefix("EPSG:")?.parse().ok());
    FgbCrs { org: code.and(Some("EPSG")), code: code.unwrap_or(0), ..Default::default() }
}
