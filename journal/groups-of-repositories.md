# Groups of repositories
