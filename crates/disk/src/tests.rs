use std::io::{self, ErrorKind};

use crate::{Disk, LocalDisk, MemoryDisk};

fn check_file_operations(disk: &dyn Disk) -> io::Result<()> {
    assert!(disk.list("a/b")?.is_empty());
    disk.create_directory("a/b")?;
    let content = vec![7; 100_000];
    disk.write_atomic("a/b/first", &content)?;
    disk.link("a/b/first", "a/second")?;
    assert_eq!(disk.list("a")?, ["b", "second"]);

    let readers = [disk.open_file("a/b/first")?, disk.open_file("a/second")?];
    assert_eq!(readers[0].read_range(99_999..100_001).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    disk.create_file("a/b/first")?.append(b"new")?;
    assert_eq!(disk.read("a/b/first")?, &b"new"[..]);
    assert_eq!(disk.read("a/second")?, content);
    for bytes in [&b"created"[..], b"short", b"longer again"] {
        disk.overwrite_file("a/third", bytes)?;
        assert_eq!(disk.read("a/third")?, bytes);
    }
    disk.remove_directory("a")?;
    for reader in readers {
        assert_eq!(reader.read_range(0..reader.byte_count())?, content);
    }
    assert_eq!(disk.read("a/second").unwrap_err().kind(), ErrorKind::NotFound);
    assert!(disk.available_bytes()? > 0);
    Ok(())
}

#[test]
fn local_and_memory_disks_behave_identically() -> io::Result<()> {
    check_file_operations(&LocalDisk::open(tempfile::tempdir()?.path())?)?;
    check_file_operations(&MemoryDisk::new())
}

#[test]
fn readers_without_a_descriptor_outlive_their_files() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    check_file_operations(&LocalDisk::open_with_descriptors(directory.path().into(), 0)?.without_page_cache())
}

#[test]
fn power_loss_drops_unsynced_bytes_and_names() -> io::Result<()> {
    let disk = MemoryDisk::new();
    let mut file = disk.create_file("log")?;
    file.append(b"synced")?;
    file.sync()?;
    disk.sync_directory("")?;
    file.append(b" unsynced")?;
    disk.create_file("unlisted")?.sync()?;

    assert_eq!(disk.fork().read("log")?, &b"synced unsynced"[..]);
    let disk = disk.lose_power();
    assert_eq!(disk.list("")?, ["log"]);
    assert_eq!(disk.read("log")?, &b"synced"[..]);
    assert!(file.append(b"stale handle").is_err());
    Ok(())
}

#[test]
fn full_disk_rejects_appends() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(4));
    assert_eq!(disk.write_atomic("file", b"12345").unwrap_err().kind(), ErrorKind::StorageFull);
}

#[test]
fn lock_is_exclusive_until_it_is_dropped() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let (disk, other_disk) = (LocalDisk::open(directory.path())?, LocalDisk::open(directory.path())?);
    let lock = disk.lock_file("lock")?;
    assert_eq!(other_disk.lock_file("lock").err().map(|error| error.kind()), Some(ErrorKind::WouldBlock));
    drop(lock);
    other_disk.lock_file("lock").map(drop)
}
