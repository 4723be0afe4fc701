//! The commands of client_program.py, for the scylla crate.

use std::collections::HashMap;
use std::error::Error;

use futures::TryStreamExt;
use scylla::client::session::Session;
use scylla::client::session_builder::SessionBuilder;
use scylla::statement::prepared::PreparedStatement;
use scylla::value::{CqlValue, Row};
use scylla::SerializeValue;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(SerializeValue)]
struct Point {
    x: i64,
}

fn format_value(value: Option<&CqlValue>) -> String {
    match value {
        None => "null".to_string(),
        Some(CqlValue::UserDefinedType { fields, .. }) => {
            let field = fields.iter().find(|(name, _)| name == "x");
            format_value(field.and_then(|(_, value)| value.as_ref()))
        }
        Some(value) => value.to_string(),
    }
}

struct Client {
    session: Session,
    skips_metadata: bool,
    statements: HashMap<String, PreparedStatement>,
}

impl Client {
    async fn prepare_statement(&mut self, text: &str) -> Result<PreparedStatement> {
        if !self.statements.contains_key(text) {
            let mut statement = self.session.prepare(text).await?;
            statement.set_page_size(3);
            statement.set_use_cached_result_metadata(self.skips_metadata);
            self.statements.insert(text.to_string(), statement);
        }
        Ok(self.statements[text].clone())
    }

    async fn write_and_read(&mut self, key: i32) -> Result<String> {
        let insert_text = "INSERT INTO rows (p, c, v) VALUES (?, ?, ?)";
        let insert = self.prepare_statement(insert_text).await?;
        for index in 0..10 {
            let values = (key, index, format!("v{index}"));
            self.session.execute_unpaged(&insert, values).await?;
        }
        let select_text = "SELECT c, v FROM rows WHERE p = ?";
        let select = self.prepare_statement(select_text).await?;
        let pager = self.session.execute_iter(select, (key,)).await?;
        let mut rows = pager.rows_stream::<(i32, String)>()?;
        let mut text = String::new();
        while let Some((index, value)) = rows.try_next().await? {
            text += &format!("{index}={value};");
        }
        Ok(text)
    }

    async fn run_command(&mut self, line: &str) -> Result<String> {
        let [command, argument, text] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            return self.write_and_read(line.parse()?).await;
        };
        let statement = self.prepare_statement(text).await?;
        if command == "read" {
            let pager = self.session.execute_iter(statement, ()).await?;
            let column = pager.column_specs().get_by_name(argument);
            let index = column.ok_or("the result lacks the column")?.0;
            let row = pager.rows_stream::<Row>()?.try_next().await?;
            return Ok(format_value(
                row.as_ref().and_then(|row| row.columns[index].as_ref()),
            ));
        }
        let x: i64 = argument.parse()?;
        if command == "bigint" {
            self.session.execute_unpaged(&statement, (x,)).await?;
        } else {
            let values = (Point { x },);
            self.session.execute_unpaged(&statement, values).await?;
        }
        Ok("ok".to_string())
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let address = std::env::args().nth(1).ok_or("expected a node address")?;
    // The default consistency level is LOCAL_QUORUM.
    let builder = SessionBuilder::new().known_node(address);
    let mut client = Client {
        session: builder.use_keyspace("drivers", false).build().await?,
        skips_metadata: std::env::args().len() > 2,
        statements: HashMap::new(),
    };
    for line in std::io::stdin().lines() {
        match client.run_command(&line?).await {
            Ok(text) => println!("{text}"),
            Err(error) => println!("error {:?}", error.to_string()),
        }
    }
    Ok(())
}
