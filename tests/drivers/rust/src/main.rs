//! The scenario of test_drivers.py, for the scylla crate.

use std::error::Error;

use futures::TryStreamExt;
use scylla::client::session::Session;
use scylla::client::session_builder::SessionBuilder;
use scylla::statement::prepared::PreparedStatement;

async fn write_and_read(
    session: &Session,
    insert: &PreparedStatement,
    select: &PreparedStatement,
    key: i32,
) -> Result<String, Box<dyn Error>> {
    for index in 0..10 {
        let values = (key, index, format!("v{index}"));
        session.execute_unpaged(insert, values).await?;
    }
    let pager = session.execute_iter(select.clone(), (key,)).await?;
    let mut rows = pager.rows_stream::<(i32, String)>()?;
    let mut text = String::new();
    while let Some((index, value)) = rows.try_next().await? {
        text += &format!("{index}={value};");
    }
    Ok(text)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let address = std::env::args().nth(1).ok_or("expected a node address")?;
    // The default consistency level is LOCAL_QUORUM.
    let builder = SessionBuilder::new().known_node(address);
    let session = builder.use_keyspace("drivers", false).build().await?;
    let insert_text = "INSERT INTO rows (p, c, v) VALUES (?, ?, ?)";
    let insert = session.prepare(insert_text).await?;
    let mut select = session.prepare("SELECT c, v FROM rows WHERE p = ?").await?;
    select.set_page_size(3);
    for line in std::io::stdin().lines() {
        match write_and_read(&session, &insert, &select, line?.parse()?).await {
            Ok(text) => println!("{text}"),
            Err(error) => println!("error {:?}", error.to_string()),
        }
    }
    Ok(())
}
