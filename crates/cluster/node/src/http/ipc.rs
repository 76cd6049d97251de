//! The messages of an Arrow IPC stream. With no dictionaries each stands alone, so streams can share them.

use arrow_array::RecordBatch;
use arrow_ipc::writer::{EncodedData, IpcWriteOptions, StreamWriter, write_message};
use arrow_ipc::{
    CompressionType, FieldNode, KeyValue, KeyValueArgs, Message, MessageArgs, MessageHeader, MetadataVersion,
    RecordBatchArgs,
};
use arrow_schema::{ArrowError, Schema};
use bytes::Bytes;
use flatbuffers::FlatBufferBuilder;

pub(super) const END_OF_STREAM: &[u8] = b"\xff\xff\xff\xff\0\0\0\0";
/// Announces eight bytes that never come. Readers take a stream that just ceases for a finished one.
pub(super) const HALF_A_MESSAGE: &[u8] = b"\xff\xff\xff\xff\x08\0\0\0";

fn writer(schema: &Schema) -> Result<StreamWriter<Vec<u8>>, ArrowError> {
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD))?;
    StreamWriter::try_new_with_options(Vec::new(), schema, options.try_with_compression_level(Some(1))?)
}

pub(super) fn schema(schema: &Schema) -> Result<Bytes, ArrowError> {
    Ok(std::mem::take(writer(schema)?.get_mut()).into())
}

pub(super) fn batch(batch: &RecordBatch) -> Result<Bytes, ArrowError> {
    let mut writer = writer(batch.schema_ref())?;
    writer.get_mut().clear();
    writer.write(batch)?;
    Ok(Bytes::copy_from_slice(writer.get_ref()))
}

/// A batch of no rows, with custom metadata, which the library's writer cannot attach.
pub(super) fn note(schema: &Schema, metadata: &[(&str, &str)]) -> Result<Bytes, ArrowError> {
    let (mut builder, columns) = (FlatBufferBuilder::new(), schema.fields().len());
    let nodes = Some(builder.create_vector(&vec![FieldNode::new(0, 0); columns]));
    // Every column is of a primitive type, with one buffer for validity and one for values.
    let buffers = Some(builder.create_vector(&vec![arrow_ipc::Buffer::new(0, 0); 2 * columns]));
    let batch = arrow_ipc::RecordBatch::create(
        &mut builder,
        &RecordBatchArgs { nodes, buffers, ..Default::default() },
    );
    let pairs = Vec::from_iter(metadata.iter().map(|(key, value)| {
        let [key, value] = [key, value].map(|text| Some(builder.create_string(text)));
        KeyValue::create(&mut builder, &KeyValueArgs { key, value })
    }));
    let message = MessageArgs {
        version: MetadataVersion::V5,
        header_type: MessageHeader::RecordBatch,
        header: Some(batch.as_union_value()),
        bodyLength: 0,
        custom_metadata: Some(builder.create_vector(&pairs)),
    };
    let message = Message::create(&mut builder, &message);
    builder.finish(message, None);
    let (encoded, mut bytes) =
        (EncodedData { ipc_message: builder.finished_data().to_vec(), arrow_data: Vec::new() }, Vec::new());
    write_message(&mut bytes, encoded, &IpcWriteOptions::default())?;
    Ok(bytes.into())
}
