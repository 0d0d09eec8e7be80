//! Reads the messages of a client. The protocol library alone would buffer a gigabyte, and replace the bytes of a statement
//! that are not UTF-8 by U+FFFD.

use pgwire::error::{ErrorInfo, PgWireError};
use pgwire::messages::PgWireFrontendMessage;
use pgwire::tokio::server::PgWireMessageServerCodec;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::codec::{Decoder, Framed};
use userseq_model::catch_panic;

const MAX_MESSAGE_BYTES: usize = 4 << 20;
const READ_BYTES: usize = 8 << 10;
/// The type of a message, and its length, which includes itself.
const HEADER_BYTES: usize = 5;

/// A decoded message.
pub(crate) struct Message {
    pub content: PgWireFrontendMessage,
    /// Set if it is a `Query` or a `Parse` whose text is not UTF-8.
    pub encoding_error: Option<PgWireError>,
}

/// Returns the next message, `None` at the end of the stream, or the reason to close the connection.
pub(crate) async fn read_message<S>(
    socket: &mut Framed<impl AsyncRead + Unpin, PgWireMessageServerCodec<S>>,
) -> Result<Option<Message>, String> {
    let mut buffer = std::mem::take(socket.read_buffer_mut());
    loop {
        let encoding_error = find_encoding_error(&buffer);
        let content =
            catch_panic(|| socket.codec_mut().decode(&mut buffer)).map_err(|_| "a message is malformed".to_owned())?;
        if let Some(content) = content.map_err(|error| error.to_string())? {
            *socket.read_buffer_mut() = buffer;
            return Ok(Some(Message { content, encoding_error }));
        }
        if buffer.len() > MAX_MESSAGE_BYTES {
            return Err(format!("a message has over {MAX_MESSAGE_BYTES} bytes"));
        }
        buffer.reserve(READ_BYTES);
        if socket.get_mut().read_buf(&mut buffer).await.map_err(|error| error.to_string())? == 0 {
            return Ok(None);
        }
    }
}

/// Checks the strings of the first message in `buffer`, if it is complete and has a statement.
fn find_encoding_error(buffer: &[u8]) -> Option<PgWireError> {
    let [message_type, length @ ..] = *buffer.first_chunk::<HEADER_BYTES>()?;
    let string_count = match message_type {
        b'Q' => 1,
        // The name, and the statement.
        b'P' => 2,
        _ => return None,
    };
    let body = buffer.get(HEADER_BYTES..=u32::from_be_bytes(length) as usize)?;
    let find_invalid_byte = |text: &[u8]| str::from_utf8(text).err().map(|error| text[error.valid_up_to()]);
    let byte = body.split(|&byte| byte == 0).take(string_count).find_map(find_invalid_byte)?;
    let message = format!("invalid byte sequence for encoding \"UTF8\": {byte:#04x}");
    let mut info = ErrorInfo::new("ERROR".to_owned(), "22021".to_owned(), message);
    info.hint = Some("The server converts no other client_encoding. Send the statement as UTF-8.".to_owned());
    Some(PgWireError::UserError(info.into()))
}
