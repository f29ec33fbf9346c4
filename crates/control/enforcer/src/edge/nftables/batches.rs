//! Runs `nft`.
//!
//! A batch is atomic, and is one netlink message. In a user namespace, as in an unprivileged container, nft cannot make that
//! longer than 208 KiB. A batch that is too long is therefore sent in halves, and only a step that is too long by itself is cut.

use std::process::Stdio;

use itertools::Itertools;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::edge::EdgeError;

/// How nft begins to word `EMSGSIZE`, with glibc or with musl.
const TOO_LONG: &str = "Message too l";

/// Commands that should take effect together.
#[derive(Debug, Default)]
pub(super) struct Step {
    pub(super) commands: Vec<String>,
    /// The chain and limits that are genuine once they have.
    pub(super) writes: Vec<String>,
}

impl From<Vec<String>> for Step {
    fn from(commands: Vec<String>) -> Self {
        Self { commands, writes: Vec::new() }
    }
}

/// Takes the steps in turn, and passes on what each writes as soon as it has.
pub(super) async fn send(mut steps: Vec<Step>, mut written: impl FnMut(String)) -> Result<(), EdgeError> {
    steps.retain(|step| !step.commands.is_empty());
    let mut left = Vec::from_iter((!steps.is_empty()).then_some(steps));
    while let Some(mut batch) = left.pop() {
        let script = batch.iter().flat_map(|step| &step.commands).join("\n");
        match nft(&["--file", "-"], &script).await {
            Ok(_) => batch.into_iter().flat_map(|step| step.writes).for_each(&mut written),
            Err(EdgeError::Nft(why)) if why.contains(TOO_LONG) => match &mut batch[..] {
                [Step { commands, .. }] if commands.len() == 1 => return Err(EdgeError::Nft(why)),
                [Step { commands, .. }] => {
                    let first = commands.drain(..commands.len() / 2).collect_vec();
                    left.extend([batch, vec![first.into()]]);
                }
                _ => left.extend([batch.split_off(batch.len() / 2), batch]),
            },
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

pub(super) async fn nft(arguments: &[&str], input: &str) -> Result<Vec<u8>, EdgeError> {
    let mut command = Command::new("nft");
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.kill_on_drop(true).spawn()?;
    let mut stdin = child.stdin.take().expect("stdin is piped");
    // If nft stops reading, its exit status says why.
    let write = async move { drop(stdin.write_all(input.as_bytes()).await) };
    let output = tokio::join!(biased; write, child.wait_with_output()).1?;
    if !output.status.success() {
        let error = String::from_utf8_lossy(&output.stderr);
        return Err(EdgeError::Nft(error.lines().next().unwrap_or_default().into()));
    }
    Ok(output.stdout)
}
